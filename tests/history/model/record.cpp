#include "model/record.hpp"

#include <algorithm>
#include <boost/interprocess/file_mapping.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

namespace history {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, seed, hold_seconds, bfd, fib)

namespace {

std::size_t padding_after(std::size_t size) { return -size % alignof(Event); }

Events& list_for(Record& record, const Event& event) {
  if (event.kind < Kind::started) return record.by_session.at(event.subject);
  if (event.kind < Kind::originated) return record.by_router.at(event.subject);
  if (event.kind < Kind::fault) return record.by_member.at(event.subject);
  return record.general;
}

void index_file(Record& record, std::span<const char> rest) {
  while (!rest.empty()) {
    const auto* event = reinterpret_cast<const Event*>(rest.data());
    if (rest.size() < sizeof(Event) ||
        rest.size() < sizeof(Event) + event->size + padding_after(event->size)) {
      throw std::runtime_error("the record is cut short");
    }
    list_for(record, *event).push_back(event);
    rest = rest.subspan(sizeof(Event) + event->size + padding_after(event->size));
  }
}

}  // namespace

Nanos clock_now() {
  static const auto start = std::chrono::steady_clock::now();
  return std::chrono::nanoseconds{std::chrono::steady_clock::now() - start}.count();
}

ByteView Event::payload() const { return {reinterpret_cast<const std::uint8_t*>(this + 1), size}; }

std::span<const std::uint32_t> Event::indexes() const {
  return {reinterpret_cast<const std::uint32_t*>(this + 1), size / sizeof(std::uint32_t)};
}

void sort_by_time(Events& events) {
  // Within one file, equal times keep their order.
  std::ranges::sort(events, {}, [](const Event* event) { return std::pair{event->time, event}; });
}

RecordWriter::RecordWriter(const std::filesystem::path& folder, const std::string& name)
    : buffer_(std::size_t{1} << 20U) {
  file_.exceptions(std::ios::failbit | std::ios::badbit);
  file_.rdbuf()->pubsetbuf(buffer_.data(), std::ssize(buffer_));
  file_.open(folder / (name + ".events"), std::ios::binary);
}

void RecordWriter::write(Event event, ByteView payload) { write(event, std::as_bytes(payload)); }

void RecordWriter::write(Event event, std::span<const std::byte> payload) {
  constexpr std::array<char, alignof(Event)> zeros{};
  event.size = static_cast<std::uint32_t>(payload.size());
  const std::scoped_lock lock{mutex_};
  file_.write(reinterpret_cast<const char*>(&event), sizeof event);
  file_.write(reinterpret_cast<const char*>(payload.data()), std::ssize(payload));
  file_.write(zeros.data(), static_cast<std::streamsize>(padding_after(payload.size())));
}

void begin_record(const std::filesystem::path& folder, const std::filesystem::path& scenario,
                  const Settings& settings) {
  std::filesystem::create_directories(folder);
  if (!std::filesystem::is_empty(folder)) {
    throw std::runtime_error(folder.string() + " is not empty");
  }
  for (const char* name : scenario_files) std::filesystem::copy(scenario / name, folder / name);
  write_file(folder / "settings.json", nlohmann::json(settings).dump());
}

Record::Record(const std::filesystem::path& folder)
    : scenario{folder},
      settings(nlohmann::json::parse(std::ifstream{folder / "settings.json"}).get<Settings>()),
      by_session(scenario.sessions.size()),
      by_router(scenario.routers.size()),
      by_member(scenario.members.size()) {
  for (const auto& entry : std::filesystem::directory_iterator{folder}) {
    if (entry.path().extension() != ".events" || entry.file_size() == 0) continue;
    constexpr auto mode = boost::interprocess::read_only;
    const auto& file =
        files.emplace_back(boost::interprocess::file_mapping{entry.path().c_str(), mode}, mode);
    index_file(*this, {static_cast<const char*>(file.get_address()), file.get_size()});
  }
  sort_by_time(general);
  const auto last = std::ranges::find(general, Kind::finished, &Event::kind);
  if (last == general.end()) throw std::runtime_error("the campaign did not finish");
  const Nanos finish = (*last)->time;
  end = to_millis(finish);
  for (auto* lists : {&by_session, &by_router, &by_member}) {
    for (Events& events : *lists) {
      std::erase_if(events, [&](const Event* event) { return event->time > finish; });
      sort_by_time(events);
    }
  }
}

}  // namespace history
