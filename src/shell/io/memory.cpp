#include "shell/io/memory.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <exception>
#include <filesystem>
#include <fstream>
#include <limits>
#include <new>
#include <optional>
#include <utility>

#include "core/base/file_descriptor.hpp"
#include "shell/io/control_group.hpp"
#include "shell/io/last_reserve.hpp"

namespace kestrel {
namespace {

constexpr std::int64_t unlimited = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t least_margin = 8 << 20;
constexpr std::size_t bytes_between_looks = 32 << 10;
// It may take more of the margin, since it may be the reload that mends the shortage.
constexpr std::size_t small_work = 512 << 10;

// To destroy an array or object, the JSON library allocates a stack of values, where it cannot
// throw.
constexpr std::size_t size_of_a_json_value = 16;

struct RefusableWork {
  bool builds_json = false;
  std::size_t bytes = 0;
  std::size_t next_look = bytes_between_looks;
  std::size_t next_look_for_stacks = bytes_between_looks;
  std::size_t next_count_of_spare = 0;
  std::optional<std::int64_t> left_at_first;
  std::optional<std::int64_t> with_spare_at_first;
  bool is_large = false;
  bool is_refused = false;
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): operator new has no other way
std::atomic<std::int64_t> most_address_space = unlimited;
std::atomic<std::int64_t> most_data = unlimited;
std::atomic<std::int64_t> most_resident = unlimited;
std::atomic<std::int64_t> promised = 0;
std::atomic<std::uint64_t> large_works_begun = 0;
std::atomic<std::uint64_t> large_works_ended = 0;
thread_local RefusableWork* refusable_work = nullptr;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

std::int64_t resource_limit(__rlimit_resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return static_cast<std::int64_t>(std::min<rlim_t>(limit.rlim_cur, unlimited));
}

// The machine's memory, or the limit of our control group, of version 2 or 1. Above
// memory.high the kernel stalls the whole process, which costs every session.
std::int64_t physical_limit() {
  std::int64_t least = sysconf(_SC_PHYS_PAGES) * getpagesize();
  const auto folders = control_group_folders("memory");
  if (folders.empty()) return std::min(least, most_resident.load());
  for (const std::filesystem::path& folder : folders) {
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (std::int64_t most = 0; std::ifstream{folder / file} >> most)
        least = std::min(least, most);
    }
  }
  return least;
}

// Without room under the limit, the heap may still have enough to spare. Only trying tells.
// NOLINTBEGIN(cppcoreguidelines-no-malloc)
void* allocate_if_there_is_room(RefusableWork& work, std::size_t bytes, bool may_be_a_stack) {
  work.next_look_for_stacks = work.bytes + bytes_between_looks;
  if (!may_be_a_stack) work.next_look = work.next_look_for_stacks;
  if (work.bytes > small_work && !std::exchange(work.is_large, true)) ++large_works_begun;
  // What may be such a stack is refused only at the very end. Building needs other sizes too.
  const std::int64_t least = memory_margin() / (may_be_a_stack ? 16 : 8) - promised;
  // Work that frees as it goes holds little, however much it allocates.
  const auto line_below = [&](std::int64_t at_first) {
    if (may_be_a_stack) return least;
    return std::clamp(at_first - std::int64_t{small_work}, least, memory_margin() * 6 / 8);
  };
  const std::int64_t left = memory_left(memory_use());
  if (!work.left_at_first) work.left_at_first = left;
  const std::int64_t kept = work.is_large ? line_below(*work.left_at_first) : least;
  if (std::cmp_greater_equal(left - kept, bytes)) return std::malloc(bytes);
  if (bytes > small_work && bytes > spare_heap_bytes()) return nullptr;
  // The routes may need that too. Counting it is slow.
  if (!may_be_a_stack && work.is_large && work.bytes >= work.next_count_of_spare) {
    work.next_count_of_spare = work.bytes + memory_margin() / 8;
    const std::int64_t with_spare = memory_left(memory_use(), spare_heap_bytes());
    if (!work.with_spare_at_first) work.with_spare_at_first = with_spare;
    if (with_spare < line_below(*work.with_spare_at_first)) return nullptr;
  }
  void* const memory = std::malloc(bytes);
  MemoryUse use = memory_use();
  use.resident += bytes;  // once it is written
  if (memory_left(use) >= std::min(kept, *work.left_at_first)) return memory;
  std::free(memory);
  malloc_trim(
      0);  // or the heap keeps the step that it has just taken, and the next try takes another
  return nullptr;
}
// NOLINTEND(cppcoreguidelines-no-malloc)

}  // namespace

std::size_t spare_heap_bytes() { return mallinfo2().fordblks; }

bool is_reserving_limited() {
  return std::min(most_address_space.load(), most_data.load()) != unlimited;
}

MemoryUse memory_use() {
  static const FileDescriptor file{open("/proc/self/statm", O_RDONLY | O_CLOEXEC)};
  std::array<char, 128> text{};
  const char* end =
      text.data() + std::max<ssize_t>(pread(file.get(), text.data(), text.size() - 1, 0), 0);
  std::array<std::size_t, 6> pages{};
  const char* at = text.data();
  for (std::size_t& count : pages) at = std::from_chars(std::min(at, end), end, count).ptr + 1;
  const auto [total, resident, shared, code, libraries, data] = pages;
  const std::size_t page = getpagesize();
  return {total * page, data * page, (resident - shared) * page};
}

void read_memory_limits() {
  most_address_space = resource_limit(RLIMIT_AS);
  most_data = resource_limit(RLIMIT_DATA);
  most_resident = physical_limit();
}

std::int64_t memory_limit() {
  return std::min({most_address_space.load(), most_data.load(), most_resident.load()});
}

std::int64_t memory_left(MemoryUse use, std::size_t spare) {
  spare = std::min(spare, use.data);
  use = {use.address_space - spare, use.data - spare,
         spare == 0 ? use.resident : std::min(use.resident, use.data - spare)};
  return std::min({most_address_space - static_cast<std::int64_t>(use.address_space),
                   most_data - static_cast<std::int64_t>(use.data),
                   most_resident - static_cast<std::int64_t>(use.resident)}) -
         promised;
}

std::int64_t memory_margin() { return std::max(least_margin, memory_limit() / 8); }

void PromisedMemory::set(std::size_t bytes) {
  const auto now = static_cast<std::int64_t>(bytes);
  promised += now - std::exchange(bytes_, now);
}

std::int64_t PromisedMemory::total() { return promised; }

LargeWorks large_refusable_works() {
  const std::uint64_t ended = large_works_ended;
  return {large_works_begun, ended};
}

bool run_if_memory_allows(const std::function<void()>& work, bool builds_json) {
  RefusableWork state;
  state.builds_json = builds_json;
  RefusableWork* const outer = std::exchange(refusable_work, &state);
  const auto end = [&] {
    refusable_work = outer;
    if (state.is_large) ++large_works_ended;
  };
  try {
    work();
  } catch (const std::bad_alloc&) {
    state.is_refused = true;
  } catch (...) {
    end();
    throw;
  }
  end();
  return !state.is_refused;  // also if a library has swallowed the exception
}

void* allocate(std::size_t bytes) {
  RefusableWork* const work = refusable_work;
  const bool may_be_a_stack =
      work != nullptr && work->builds_json && bytes % size_of_a_json_value == 0;
  // Unwinding may need a little. But shrink_to_fit() swallows a refusal, so it must be repeated.
  const bool looks =
      work != nullptr &&
      (work->bytes += bytes) >= (may_be_a_stack ? work->next_look_for_stacks : work->next_look) &&
      std::uncaught_exceptions() == 0;
  void* memory = looks ? allocate_if_there_is_room(*work, bytes, may_be_a_stack)
                       : std::malloc(bytes);  // NOLINT(cppcoreguidelines-no-malloc)
  while (memory == nullptr && !looks && spend_last_reserve())
    memory = std::malloc(bytes);  // NOLINT(cppcoreguidelines-no-malloc)
  if (memory != nullptr) return memory;
  if (work != nullptr) work->is_refused = true;
  throw std::bad_alloc{};
}

}  // namespace kestrel
