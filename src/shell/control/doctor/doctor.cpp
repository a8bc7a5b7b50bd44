#include "shell/control/doctor/doctor.hpp"

#include <set>

#include "shell/control/text/record.hpp"

namespace kestrel::control {
namespace {

constexpr Milliseconds between_looks{200};

std::string line_of(const Finding& found, bool json) {
  if (!json) {
    return fmt::format("{}: {}\n    {}\n", found.code, to_text(found.finding),
                       to_text(found.advice));
  }
  Record address;
  Record name;
  if (found.neighbor != nullptr) {
    const NeighborConfig& config = found.neighbor->config();
    name = config.name;
    address =
        config.session.address.is_unspecified() ? config.name : to_string(config.session.address);
  }
  return json_line({{"code", found.code},
                    {"neighbor", address},
                    {"name", name},
                    {"prefix", found.prefix ? Record(to_string(*found.prefix)) : Record{}},
                    {"finding", found.finding},
                    {"advice", found.advice}});
}

// A check, and what it has found during one command.
struct Inquiry {
  void look(Instant now, bool is_last, bool json) {
    Look look{now, is_last};
    check(look);
    lines.clear();
    std::set<std::string> still_doubted;
    for (const Finding& found : look.findings) {
      if (found.may_pass) {
        const std::string subject = found.neighbor != nullptr ? found.neighbor->config().name : "";
        if (doubted && !doubted->contains(subject)) continue;
        if (!is_last) {
          still_doubted.insert(subject);
          continue;
        }
      }
      lines += line_of(found, json);
    }
    doubted = std::move(still_doubted);
  }
  [[nodiscard]] bool is_open() const { return !doubted || !doubted->empty(); }

  Doctor::Check check;
  std::string lines;
  std::optional<std::set<std::string>> doubted;  // at every look so far; nothing before the first
};

}  // namespace

Answer Doctor::examine(Request& request) const {
  request.expect_end();
  std::vector<Inquiry> inquiries;
  inquiries.reserve(checks_.size());
  for (const Check& check : checks_) inquiries.push_back({check});
  return [inquiries = std::move(inquiries), json = request.json, until = never](
             std::string& out, Instant now) mutable -> Resume {
    until = std::min(until, now + patience);
    for (Inquiry& inquiry : inquiries) {
      if (inquiry.is_open()) inquiry.look(now, now >= until, json);
    }
    if (std::ranges::any_of(inquiries, &Inquiry::is_open)) return now + between_looks;
    for (const Inquiry& inquiry : inquiries) out += inquiry.lines;
    return finished;
  };
}

}  // namespace kestrel::control
