#include "core/router/wave_sizes.hpp"

#include "core/router/router.hpp"

namespace kestrel {

void choose_wave_sizes(Router& router, bool is_host_packed) {
  router.rib().exporter().order().set_sizes(is_host_packed ? Order::Sizes::on_a_packed_host()
                                                           : Order::Sizes{});
}

}  // namespace kestrel
