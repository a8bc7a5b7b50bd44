#pragma once

#include <boost/container_hash/hash.hpp>

#include "core/base/address.hpp"

namespace kestrel::lab {

struct PrefixHash {
  std::size_t operator()(const Prefix& prefix) const {
    const Bytes bytes = prefix.address().bytes();
    return boost::hash_range(bytes.data(), bytes.data() + bytes.size()) + prefix.length();
  }
};

}  // namespace kestrel::lab
