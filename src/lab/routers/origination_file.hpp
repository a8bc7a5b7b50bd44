#pragma once

#include "lab/routers/make.hpp"

namespace kestrel::lab {

// The prefixes that a member's routers of one make originate. A withdrawn one is commented out in
// place, since churn would otherwise rewrite megabytes several times a second.
class OriginationFile {
 public:
  OriginationFile(const Setup& setup, const Make& make, MemberIndex member);

  [[nodiscard]] std::string name() const { return path_.filename(); }
  // For an event that withdraws or announces some of the member's prefixes.
  void update(const Event& event) const;

 private:
  std::filesystem::path path_;
  std::vector<std::optional<std::uint32_t>> line_starts_;  // in the member's order; none if fed
};

}  // namespace kestrel::lab
