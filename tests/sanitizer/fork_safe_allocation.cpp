// The C library takes its allocator's locks around a fork, and GCC 12's AddressSanitizer does not.
// So an upgrade's rehearsal could inherit a lock that another thread held, and hang. These
// operators call the sanitizer's own, and keep other threads out of them during a fork.

#include <dlfcn.h>
#include <pthread.h>

#include <cstddef>
#include <memory>
#include <mutex>
#include <new>
#include <shared_mutex>

namespace {

std::shared_mutex& forking() {
  static std::shared_mutex mutex;
  return mutex;
}

// The child's thread has another ID, so it cannot unlock what its parent locked.
[[maybe_unused]] const int registration = pthread_atfork(
    [] { forking().lock(); }, [] { forking().unlock(); }, [] { std::construct_at(&forking()); });

template <typename Function>
Function* replaced(const char* symbol) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast): dlsym() has no types
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, symbol));
}

}  // namespace

void* operator new(std::size_t size) {
  static auto* const allocate = replaced<void*(std::size_t)>("_Znwm");
  const std::shared_lock lock{forking()};
  return allocate(size);
}

void operator delete(void* block) noexcept {
  static auto* const release = replaced<void(void*)>("_ZdlPv");
  const std::shared_lock lock{forking()};
  release(block);
}

void operator delete(void* block, std::size_t size) noexcept {
  static auto* const release = replaced<void(void*, std::size_t)>("_ZdlPvm");
  const std::shared_lock lock{forking()};
  release(block, size);
}
