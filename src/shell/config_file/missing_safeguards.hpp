#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// What a router on the Internet should have and a file may still leave out, and rules that can
// never run. Each kind makes one warning, however many neighbors it concerns.
class MissingSafeguards {
 public:
  // `baseline` is the internet_baseline that applies to the neighbor, if any is given.
  void note(const NeighborConfig& neighbor, Asn own_asn, std::optional<bool> baseline,
            bool has_list);
  void note_rules(const NeighborConfig& neighbor, bool has_imports, bool has_exports);
  void warn(const Section& file, Config& config) const;

 private:
  struct Neighbors {
    std::string first;
    std::size_t count = 0;

    void add(const NeighborConfig& neighbor);
    void warn(std::string_view kind, std::string_view problem, Config& config) const;
  };

  Neighbors without_baseline_;
  Neighbors unlisted_customers_;
  Neighbors unlimited_peers_;
  Neighbors feeds_with_exports_;
  Neighbors collectors_with_imports_;
  bool has_neighbors_ = false;
  bool tests_rpki_ = false;
};

}  // namespace kestrel::config
