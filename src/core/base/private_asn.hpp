#pragma once

#include "core/base/identity.hpp"

namespace kestrel {

// RFC 6996.
constexpr bool is_private(Asn asn) {
  return (asn >= Asn{64512} && asn <= Asn{65534}) ||
         (asn >= Asn{4200000000} && asn <= Asn{4294967294});
}

}  // namespace kestrel
