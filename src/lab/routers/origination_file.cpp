#include "lab/routers/origination_file.hpp"

#include <fcntl.h>

#include "lab/support/refusal.hpp"
#include "lab/support/text.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

OriginationFile::OriginationFile(const Setup& setup, const Make& make, MemberIndex member) {
  const Scenario& scenario = setup.scenario;
  const auto& originations = scenario.members[member].originations;
  path_ = setup.folder /
          fmt::format("as{}.{}", std::to_underlying(scenario.members[member].asn), make.name());
  line_starts_.resize(originations.size());
  std::string text;
  for (const Family family : all_families) {
    const auto [opening, closing] = make.around_originations(family);
    text += opening;
    for (std::size_t i = 0; i < originations.size(); ++i) {
      const Origination& origination = scenario.originations[originations[i]];
      if (scenario.prefixes[origination.prefix].family() != family ||
          scenario.is_fed(origination)) {
        continue;
      }
      line_starts_[i] = text.size();
      text += ' ' + make.origination_line(origination);
    }
    text += closing;
  }
  write_file(path_, text);
}

void OriginationFile::update(const Event& event) const {
  const FileDescriptor file{open(path_.c_str(), O_WRONLY | O_CLOEXEC)};
  const char first = event.verb == Verb::withdraw ? '#' : ' ';
  for (const auto start : std::span{line_starts_}.subspan(event.first, event.count)) {
    if (start && pwrite(file.get(), &first, 1, *start) != 1) {
      refuse("cannot write {}: {}", path_.string(), error_text());
    }
  }
}

}  // namespace kestrel::lab
