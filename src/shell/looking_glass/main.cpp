#include <CLI/CLI.hpp>

#include "shell/looking_glass/birds_eye.hpp"
#include "shell/looking_glass/birdwatcher.hpp"

namespace kestrel::glass {
namespace {

int run(int argc, char** argv) {
  std::filesystem::path socket = "/run/kestrel/read-only.sock";
  std::string listen = "127.0.0.1:29184";
  std::uint32_t most_routes = 10'000;
  CLI::App app{"Serves a Kestrel router's routes to Alice-LG and IXP Manager.", "kestrel-lg"};
  app.set_version_flag("--version", "kestrel-lg " KESTREL_VERSION);
  app.add_option("-s,--socket", socket, "The router's read_only_control socket")
      ->type_name("PATH")
      ->capture_default_str();
  app.add_option("--listen", listen, "Where to serve HTTP, without authentication")
      ->type_name("ADDRESS:PORT")
      ->capture_default_str();
  app.add_option("--max-routes", most_routes, "The longest listing that IXP Manager is given")
      ->type_name("COUNT")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  const auto endpoint = Endpoint::parse(listen);
  if (!endpoint)
    throw std::runtime_error{"--listen takes an address and a port, such as [::1]:29184"};
  DaemonView daemon{socket};
  serve_http(*endpoint, [&](std::string_view target, const Write& write) {
    constexpr std::string_view birds_eye = "/api/";
    target.starts_with(birds_eye)
        ? answer_as_birds_eye(daemon, most_routes, target.substr(birds_eye.size()), write)
        : answer_as_birdwatcher(daemon, target, write);
  });
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace kestrel::glass

int main(int argc, char** argv) {
  try {
    return kestrel::glass::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "kestrel-lg: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
