#include "lab/network/firewall.hpp"

#include <nftables/libnftables.h>

#include "lab/support/refusal.hpp"

namespace kestrel::lab {

Firewall::Firewall() : context_{nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free} {
  nft_ctx_buffer_output(context_.get());
  nft_ctx_buffer_error(context_.get());
}

std::string Firewall::run(const std::string& commands) {
  if (nft_run_cmd_from_buffer(context_.get(), commands.c_str()) != 0) {
    const std::string_view error = nft_ctx_get_error_buffer(context_.get());
    refuse("silent cuts need nftables and the right to use it, but: {}",
           error.substr(0, error.find('\n')));
  }
  return nft_ctx_get_output_buffer(context_.get());
}

}  // namespace kestrel::lab
