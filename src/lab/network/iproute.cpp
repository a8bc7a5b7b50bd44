#include "lab/network/iproute.hpp"

#include "lab/routers/process.hpp"
#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {

void run_iproute(const std::string& program, const std::string& commands,
                 const std::filesystem::path& folder, int network) {
  const std::filesystem::path batch = folder / "network-commands";
  const std::filesystem::path log = batch.string() + ".log";
  write_file(batch, commands);
  write_file(log, "");
  Process process{{"/sbin/" + program, "-batch", batch}, log, network};
  process.wait();
  if (process.ending() != "exited with status 0") refuse("{} failed: {}", program, read_file(log));
}

}  // namespace kestrel::lab
