#include "shell/rpki/name_lookup.hpp"

#include <netdb.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::rpki {
namespace {

NameLookup::Result resolve(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int error = ::getaddrinfo(name.c_str(), nullptr, &hints, &first); error != 0) {
    return std::unexpected(std::string{"cannot resolve its name: "} + ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner{first, ::freeaddrinfo};
  std::vector<Address> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(endpoint_of(*entry->ai_addr).address);
  }
  return addresses;
}

}  // namespace

NameLookup::NameLookup(EventLoop& loop, const std::string& name, std::function<void(Result)> done)
    : finished_{std::make_shared<FileDescriptor>(checked(::eventfd(0, EFD_CLOEXEC), "eventfd"))} {
  std::promise<Result> promise;
  watch_.emplace(loop, finished_->get(), EPOLLIN,
                 [result = promise.get_future().share(), done = std::move(done)](std::uint32_t) {
                   done(result.get());
                 });
  std::thread{[name, finished = finished_, promise = std::move(promise)]() mutable {
    promise.set_value(resolve(name));
    ::eventfd_write(finished->get(), 1);
  }}.detach();
}

}  // namespace kestrel::rpki
