#pragma once

#include <memory>
#include <string>

struct nft_ctx;

namespace kestrel::lab {

// A connection to nftables. A table made with "flags owner" goes when it does, even in a crash.
class Firewall {
 public:
  Firewall();

  // Runs the commands as one transaction, and returns what they print.
  std::string run(const std::string& commands);

 private:
  std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> context_;
};

}  // namespace kestrel::lab
