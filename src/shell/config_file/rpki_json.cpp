#include "shell/config_file/rpki_json.hpp"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <cstring>
#include <ctime>
#include <istream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/number.hpp"
#include "shell/config_file/error.hpp"
#include "shell/config_file/syntax.hpp"
#include "shell/io/reading_progress.hpp"

namespace kestrel::config {
namespace {

using nlohmann::json;

constexpr std::size_t deepest_nesting = 64;
// The end of the year 9999. A later time is probably in milliseconds.
constexpr std::uint64_t latest_time = 253'402'300'799;

// What a JSON value is, by where it stands. Validators add members freely, so others are ignored.
// clang-format off
enum class Place : std::uint8_t {
  outside, ignored,
  metadata,                                  // an object, but ignored if of another kind
  file, roa, aspa, source, chain, families,  // objects
  roas, aspas, providers, sources,           // arrays
  prefix, max_length, asn, provider,         // strings and numbers
  generated, valid, expires, not_after       // times
};

struct Member {
  Place parent;
  std::string_view key;  // empty in an array
  Place place;
};

constexpr auto members = std::to_array<Member>({
    {Place::roas, "", Place::roa},
    {Place::roa, "asn", Place::asn},
    {Place::roa, "prefix", Place::prefix},
    {Place::roa, "maxLength", Place::max_length},
    {Place::roa, "maxLen", Place::max_length},
    {Place::roa, "maxPrefixLength", Place::max_length},
    {Place::roa, "expires", Place::expires},
    {Place::roa, "source", Place::sources},
    {Place::aspas, "", Place::aspa},
    {Place::aspa, "customer_asid", Place::asn},
    {Place::aspa, "customer", Place::asn},
    {Place::aspa, "providers", Place::providers},
    {Place::aspa, "expires", Place::expires},
    {Place::aspa, "source", Place::sources},
    {Place::providers, "", Place::provider},
    {Place::sources, "", Place::source},
    {Place::source, "chainValidity", Place::chain},
    {Place::chain, "notAfter", Place::not_after},
    {Place::outside, "", Place::file},
    {Place::file, "roas", Place::roas},
    {Place::file, "aspas", Place::aspas},
    // Older versions of rpki-client. Today's ASPA has no families, so the two lists are pooled.
    {Place::file, "provider_authorizations", Place::families},
    {Place::families, "ipv4", Place::aspas},
    {Place::families, "ipv6", Place::aspas},
    {Place::file, "metadata", Place::metadata},
    {Place::metadata, "generated", Place::generated},
    {Place::metadata, "generatedTime", Place::generated},
    {Place::metadata, "buildtime", Place::generated},
    {Place::metadata, "valid", Place::valid},
});
// clang-format on

// Programs differ in case and separators, as in "maxLength" and "max_length".
bool is_spelling_of(std::string_view key, std::string_view known) {
  const auto letters = [](std::string_view text) {
    return text | std::views::filter([](char byte) { return byte != '_' && byte != '-'; }) |
           std::views::transform([](char byte) { return byte | 0x20; });
  };
  return std::ranges::equal(letters(key), letters(known));
}

Place place_of(Place parent, std::string_view key) {
  const auto* member = std::ranges::find_if(members, [&](const Member& one) {
    return one.parent == parent && is_spelling_of(key, one.key);
  });
  return member != members.end() ? member->place : Place::ignored;
}

// RFC 3339 §5.6.
std::optional<CalendarTime> parse_time(std::string text) {
  boost::to_upper(text);
  std::ranges::replace(text, ' ', 'T');
  std::tm time{};
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &time);
  if (rest != nullptr && *rest == '.') rest += 1 + std::strspn(rest + 1, "0123456789");
  if (rest != nullptr) rest = ::strptime(rest, "%z", &time);
  if (rest != text.c_str() + text.size()) return std::nullopt;
  const std::chrono::seconds offset{time.tm_gmtoff};
  return CalendarTime{std::chrono::seconds{::timegm(&time)}} - offset;
}

// Event by event: as a document, today's RPKI would take a gigabyte.
class RecordReader final : public json::json_sax_t {
 public:
  RpkiRecords take() {
    if (!has_a_list_) throw Error{R"(it has neither "roas" nor "aspas")"};
    if (!records_.generated && !unread_date_.empty()) throw Error{unread_date_};
    // Such a file is in a form that we do not know, and must not replace the earlier records.
    if (records_.roas.empty() && !first_roa_fault_.empty()) throw Error{first_roa_fault_};
    if (records_.roas.empty() && records_.aspas.empty() && skipped_ > 0) throw Error{first_fault_};
    if (skipped_ > 0) records_.skipped = "skipped " + first_fault_;
    if (skipped_ > 1) records_.skipped += fmt::format(", and {} more", skipped_ - 1);
    records_.roas.shrink_to_fit();
    return std::move(records_);
  }
  [[nodiscard]] std::string whereabouts() const {
    if (!is_in_a_list()) return "";
    return fmt::format("{} {}: ", open_[2] == Place::roas ? "ROA" : "ASPA", finished_ + 1);
  }

  bool start_object(std::size_t) override {
    if (next_ == Place::source) source_expiry_ = CalendarTime::max();
    return open(next_ >= Place::metadata && next_ <= Place::families);
  }
  bool start_array(std::size_t) override {
    if (next_ == Place::providers) entry_.providers.emplace();
    if (next_ == Place::roas || next_ == Place::aspas) {
      has_a_list_ = true;
      finished_ = 0;
    }
    return open(next_ >= Place::roas && next_ <= Place::sources);
  }
  bool end_object() override {
    note_reading_progress();
    if (open_.back() == Place::roa) finish_roa();
    if (open_.back() == Place::aspa) finish_aspa();
    // A record lasts as long as any of the objects that it came from.
    if (open_.back() == Place::source)
      entry_.expiry = std::max(entry_.expiry, std::optional{source_expiry_});
    return close();
  }
  bool end_array() override { return close(); }
  bool key(string_t& name) override {
    next_ = place_of(open_.back(), name);
    if (next_ == Place::generated) date_key_ = name.substr(0, 32);
    if (next_ == Place::ignored && open_.back() == Place::roa && !entry_.max_length &&
        (boost::icontains(name, "max") || boost::icontains(name, "len")))
      entry_.unknown_length = excerpt(name);
    return true;
  }

  bool string(string_t& text) override {
    try {
      if (next_ == Place::prefix) {
        entry_.prefix = parse_prefix(text);
        return true;
      }
      if (next_ == Place::asn || next_ == Place::provider) {
        const NumberRange asns = parse_asn_range(text);  // which, unlike parse_asn(), takes AS 0
        return asns.first == asns.last ? number_unsigned(asns.first) : skip();
      }
    } catch (const Error& error) {
      return fault(error.what());
    }
    if (next_ <= Place::metadata || next_ == Place::sources) return true;  // some have a word there
    if (const auto number = parse_number<std::uint64_t>(text)) return number_unsigned(*number);
    if (!is_time(next_)) return skip();
    if (const auto time = parse_time(text)) return take_time(*time);
    return fault(fmt::format(R"("{}": {} is not a time such as 2030-01-31T12:00:00Z)",
                             name_of(next_), excerpt(text)));
  }
  bool number_unsigned(number_unsigned_t number) override {
    const bool fits_32_bits = std::in_range<std::uint32_t>(number);
    if (next_ == Place::asn && fits_32_bits) {
      entry_.asn = static_cast<Asn>(number);
    } else if (next_ == Place::provider && fits_32_bits) {
      entry_.providers->push_back(static_cast<Asn>(number));
    } else if (next_ == Place::max_length && number <= 128) {
      if (entry_.max_length.value_or(number) != number) fault("it has two maximum lengths");
      entry_.max_length = number;
    } else if (next_ == Place::expires ? std::in_range<std::int64_t>(number)
                                       : is_time(next_) && number <= latest_time) {
      take_time(CalendarTime{std::chrono::seconds{number}});
    } else {
      skip();
    }
    return true;
  }
  bool number_float(number_float_t number, const string_t&) override {
    const bool is_usable = number >= 0 && number <= std::numeric_limits<std::uint32_t>::max() &&
                           (is_time(next_) || number == std::floor(number));
    return is_usable ? number_unsigned(static_cast<number_unsigned_t>(number)) : skip();
  }

  bool null() override { return is_time(next_) || next_ == Place::max_length || skip(); }
  bool boolean(bool) override { return skip(); }
  bool number_integer(number_integer_t) override { return skip(); }
  bool binary(binary_t&) override { return skip(); }
  bool parse_error(std::size_t, const std::string&, const json::exception& error) override {
    std::string_view what = error.what();
    what.remove_prefix(what.find("] ") + 2);
    throw Error{
        fmt::format("bad JSON: {}", what.substr(0, what.find("; last read")).substr(0, 200))};
  }

 private:
  struct Entry {
    std::optional<Asn> asn;
    std::optional<Prefix> prefix;
    std::optional<unsigned> max_length;
    std::optional<std::vector<Asn>> providers;
    std::optional<CalendarTime> expiry;
    std::string unknown_length;  // a member that may be the maximum length under another name
    std::string fault;
  };

  static bool is_time(Place place) { return place >= Place::generated; }
  [[nodiscard]] std::string_view name_of(Place place) const {
    if (place == Place::generated) return date_key_;
    return std::ranges::find(members, place, &Member::place)->key;
  }
  [[nodiscard]] bool is_in_a_list() const {
    return open_.size() > 2 && (open_[2] == Place::roas || open_[2] == Place::aspas ||
                                (open_[2] == Place::families && open_.size() > 3));
  }

  bool open(bool is_expected) {
    if (!is_expected) skip();
    if (open_.size() > deepest_nesting) throw Error{"its values are nested too deeply"};
    open_.push_back(is_expected ? next_ : Place::ignored);
    next_ = place_of(open_.back(), "");
    return true;
  }
  bool close() {
    open_.pop_back();
    next_ = place_of(open_.back(), "");
    return true;
  }
  bool take_time(CalendarTime time) {
    if (next_ == Place::generated) records_.generated = time;
    if (next_ == Place::valid && time != CalendarTime{}) records_.valid_until = time;  // 0 is unset
    if (next_ == Place::expires) entry_.expiry = time;
    if (next_ == Place::not_after) source_expiry_ = time;
    return true;
  }

  // For a value that we have no use for. That is a fault wherever we need one.
  bool skip() {
    if (next_ <= Place::metadata) return true;
    if (next_ == Place::file) throw Error{R"(it is not a JSON object with "roas" or "aspas")"};
    if (next_ == Place::roa || next_ == Place::aspa) {
      fault("it is not a JSON object");
      return finish_entry();
    }
    return fault(fmt::format(R"(a value of "{}" is of the wrong kind, or out of range)",
                             name_of(name_of(next_).empty() ? open_.back() : next_)));
  }
  bool fault(std::string what) {
    if (next_ == Place::generated) {
      unread_date_ = "metadata: " + what;  // the file may give it in a second form
    } else if (!is_in_a_list()) {
      throw Error{what};
    } else if (entry_.fault.empty()) {
      entry_.fault = std::move(what);
    }
    return true;
  }

  template <typename Record>
  void add(std::vector<Expiring<Record>>& records, const Record& record) const {
    if (!entry_.fault.empty()) return;
    if (records.size() == max_rpki_records)
      throw Error{fmt::format("more than {} records", max_rpki_records)};
    records.push_back({record, entry_.expiry.value_or(CalendarTime::max())});
  }
  void finish_roa() {
    if (!entry_.prefix || !entry_.asn) {
      fault(R"(it needs "prefix" and "asn")");
    } else if (!entry_.max_length && !entry_.unknown_length.empty()) {
      fault(fmt::format(R"({} is not understood; the maximum length is "maxLength")",
                        entry_.unknown_length));
    } else if (const unsigned longest = entry_.max_length.value_or(entry_.prefix->length());
               longest < entry_.prefix->length() ||
               longest > address_bits(entry_.prefix->family())) {
      fault(
          fmt::format("{} cannot have the maximum length {}", to_string(*entry_.prefix), longest));
    } else {
      add(records_.roas, {*entry_.prefix, static_cast<std::uint8_t>(longest), *entry_.asn});
    }
    finish_entry();
  }
  void finish_aspa() {
    if (!entry_.asn || !entry_.providers) {
      fault(R"(it needs "providers", and "customer" or "customer_asid")");
    } else {
      if (entry_.providers->empty()) entry_.providers->push_back(Asn{0});
      for (const Asn provider : *entry_.providers) add(records_.aspas, {*entry_.asn, provider});
    }
    finish_entry();
  }
  bool finish_entry() {
    if (!entry_.fault.empty()) {
      if (skipped_++ == 0) first_fault_ = whereabouts() + entry_.fault;
      if (open_[2] == Place::roas && first_roa_fault_.empty())
        first_roa_fault_ = whereabouts() + entry_.fault;
    }
    entry_ = {};
    ++finished_;
    return true;
  }

  std::vector<Place> open_{Place::outside};
  Place next_ = Place::file;
  Entry entry_;
  CalendarTime source_expiry_;
  std::size_t finished_ = 0;  // in this list
  bool has_a_list_ = false;
  std::size_t skipped_ = 0;
  std::string first_fault_;
  std::string first_roa_fault_;
  std::string date_key_;     // as the file has it
  std::string unread_date_;  // why
  RpkiRecords records_;
};

}  // namespace

RpkiRecords parse_rpki_json(std::istream& text) {
  RecordReader reader;
  try {
    json::sax_parse(text, &reader);
  } catch (const Error& error) {
    throw Error{reader.whereabouts() + error.what()};
  }
  return reader.take();
}

}  // namespace kestrel::config
