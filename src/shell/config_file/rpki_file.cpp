#include "shell/config_file/rpki_file.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <ranges>

#include "shell/config_file/error.hpp"

namespace kestrel {
namespace {

using config::Error;
using std::chrono::system_clock;

// Records that name no expiry must not outlive their validator for ever. Unless the file says how
// long it is valid, they have a day, as in StayRTR.
config::RpkiRecords with_lifetimes(config::RpkiRecords records) {
  std::optional<config::CalendarTime> end = records.valid_until;
  if (!end && records.generated) end = *records.generated + std::chrono::days{1};
  if (!end) return records;
  const auto limit = [end = *end](auto& one) {
    if (one.expiry == config::CalendarTime::max()) one.expiry = end;
  };
  std::ranges::for_each(records.roas, limit);
  std::ranges::for_each(records.aspas, limit);
  return records;
}

}  // namespace

RpkiFile::Reading RpkiFile::read() {
  try {
    parse_if_changed();
  } catch (const std::runtime_error& failure) {
    Reading reading = recall();
    reading.error = fmt::format("cannot read it: {}", failure.what());
    return reading;
  }
  return recall();
}

RpkiFile::Reading RpkiFile::recall() {
  const std::scoped_lock lock{mutex_};
  if (!records_) return {nullptr, parse_error_};
  drop_expired();
  return {records_, parse_error_, expired_ > records_->roas.size() + records_->aspas.size()};
}

void RpkiFile::parse_if_changed() {
  struct stat status{};
  if (::stat(path_.c_str(), &status) < 0) throw Error{std::generic_category().message(errno)};
  if (!S_ISREG(status.st_mode)) throw Error{"not a regular file"};
  const auto stamp = config::stamp_of(status);
  std::unique_lock lock{mutex_};
  if (stamp && stamp == stamp_) return;
  const std::uint64_t number = ++parses_begun_;
  lock.unlock();
  std::ifstream text{path_};
  if (!text) throw Error{std::generic_category().message(errno)};
  std::shared_ptr<const config::RpkiRecords> records;
  std::string fault;
  try {
    records =
        std::make_shared<const config::RpkiRecords>(with_lifetimes(config::parse_rpki_json(text)));
  } catch (const Error& error) {
    fault = error.what();
  }
  text.close();
  lock.lock();
  if (number < latest_parse_) return;
  latest_parse_ = number;
  stamp_ = stamp;
  parse_error_ = std::move(fault);
  if (!records) return;
  records_ = std::move(records);
  expired_ = 0;
  next_expiry_ = {};
}

void RpkiFile::drop_expired() {
  const auto now = std::chrono::floor<std::chrono::seconds>(system_clock::now());
  if (now < next_expiry_) return;
  const auto has_expired = [now](const auto& one) { return one.expiry <= now; };
  if (std::ranges::any_of(records_->roas, has_expired) ||
      std::ranges::any_of(records_->aspas, has_expired)) {
    auto rest = std::make_shared<config::RpkiRecords>(*records_);
    expired_ += std::erase_if(rest->roas, has_expired);
    expired_ += std::erase_if(rest->aspas, has_expired);
    records_ = std::move(rest);
  }
  next_expiry_ = config::CalendarTime::max();
  for (const auto& roa : records_->roas) next_expiry_ = std::min(next_expiry_, roa.expiry);
  for (const auto& aspa : records_->aspas) next_expiry_ = std::min(next_expiry_, aspa.expiry);
}

}  // namespace kestrel
