#include <fmt/format.h>

#include <sstream>

#include "shell/config_file/error.hpp"
#include "shell/config_file/rpki_file.hpp"
#include "unit/config_file/config_files.hpp"

namespace kestrel::config {
namespace {

class RpkiForms : public ConfigFiles {
 protected:
  static constexpr std::string_view good = R"({"asn": 7, "prefix": "1.0.0.0/16", "maxLength": 24})";

  static RpkiRecords records_in(const std::string& text) {
    std::istringstream stream{text};
    return parse_rpki_json(stream);
  }
  static std::string with_metadata(std::string_view members) {
    return fmt::format(R"({{"roas": [{}], "metadata": {{{}}}}})", good, members);
  }
  std::vector<std::string> warnings_of(const std::string& text) {
    write("vrps.json", text);
    std::vector<std::string> all = load(router + "[rpki]\nfile = 'vrps.json'").warnings;
    std::erase_if(all, [](const std::string& one) { return !one.contains("vrps.json"); });
    return all;
  }
};

TEST_F(RpkiForms, AFaultyRoaIsSkippedAndNamed) {
  for (const auto& [roa, complaint] : std::vector<std::pair<std::string, std::string>>{
           {R"({"asn": 1, "prefix": null})", R"(a value of "prefix")"},
           {R"({"asn": 1, "prefix": "2.0.0.0/33"})", "2.0.0.0/33"},
           {R"({"asn": "AS", "prefix": "2.0.0.0/8"})", "not an AS number"},
           {R"({"asn": {"asn": 1}, "prefix": "2.0.0.0/8"})", R"(a value of "asn")"},
           {R"({"asn": 1, "prefix": "2.0.0.0/8", "maxLength": 64})", "maximum length 64"},
           {R"({"asn": 1, "prefix": "2.0.0.0/8", "maxLength": "all"})", R"(of "maxLength")"},
           {R"({"asn": 1, "prefix": "2.0.0.0/8", "maxLength": 9, "maxlen": 8})", "two maximum"},
           {R"({"asn": 1, "prefix": "2.0.0.0/8", "max_mask": 9})", R"("max_mask" is not under)"},
           {R"({"asn": 1, "prefix": "2.0.0.0/8", "expires": "soon"})", "is not a time"},
           {"{}", "it needs"},
           {"null", "not a JSON object"},
           {R"([{"asn": 1, "prefix": "2.0.0.0/8"}])", "not a JSON object"},
       }) {
    const RpkiRecords records =
        records_in(fmt::format(R"({{"roas": [{0}, {1}, {0}]}})", good, roa));
    EXPECT_EQ(records.roas.size(), 2) << roa;
    EXPECT_THAT(records.skipped, testing::StartsWith("skipped ROA 2: "));
    EXPECT_THAT(records.skipped, testing::HasSubstr(complaint));
  }
}

TEST_F(RpkiForms, AnAspaWithAFaultyProviderIsSkippedWhole) {
  const RpkiRecords records = records_in(R"({"aspas": [
    {"customer": 1, "providers": [2, "x"]}, {"customer": 3, "providers": [4]}, {"customer": 5}]})");
  ASSERT_EQ(records.aspas.size(), 1);
  EXPECT_EQ(records.aspas[0].record, (Aspa{Asn{3}, Asn{4}}));
  EXPECT_THAT(records.skipped, testing::MatchesRegex("skipped ASPA 1: .*, and 1 more"));
}

TEST_F(RpkiForms, AFileWhoseRoasAreAllFaultyIsRefused) {
  EXPECT_THROW(records_in(R"({"aspas": [{"customer": 1, "providers": [2]}], "roas": [{}]})"),
               Error);
}

TEST_F(RpkiForms, TheMaximumLengthHasSeveralSpellings) {
  for (const char* member : {R"("max_length": 24)", R"("MaxLength": 24)", R"("max-length": 24)",
                             R"("maxlen": 24.0)", R"("maxPrefixLength": 24)",
                             R"("maxLength": "24")", R"("prefixLength": 16, "maxLength": 24)"}) {
    const RpkiRecords records = records_in(
        fmt::format(R"({{"roas": [{{"asn": 7, "prefix": "1.0.0.0/16", {}}}]}})", member));
    EXPECT_EQ(records.roas.at(0).record.max_length, 24) << member;
  }
}

TEST_F(RpkiForms, TheFilesTimeHasSeveralSpellings) {
  for (const char* members :
       {R"("generated": 1893456000)", R"("generated": "1893456000")",
        R"("generated": 1893456000.5)", R"("buildtime": "2030-01-01T00:00:00Z")",
        R"("buildtime": "2030-01-01t00:00:00.123z")",
        R"("generatedTime": "2030-01-01T02:00:00+02:00")",
        R"("generated_time": "2029-12-31 18:30:00.5-05:30")",
        R"("generatedTime": "New Year's Day", "generated": 1893456000)"}) {
    EXPECT_EQ(records_in(with_metadata(members)).generated, CalendarTime{Seconds{1893456000}})
        << members;
  }
}

TEST_F(RpkiForms, ATimeThatIsNotUnderstoodIsRefused) {
  for (const char* members :
       {R"("buildtime": "1 January")", R"("buildtime": "2030-01-01T00:00:00")",
        R"("buildtime": "2030-01-01T00:00:00Z or so")", R"("generated": 1893456000000)",
        R"("generated": -1)", R"("generated": [1])", R"("generated": 1, "valid": "a week")"}) {
    EXPECT_THROW(records_in(with_metadata(members)), Error) << members;
  }
}

TEST_F(RpkiForms, TheRefusalNamesTheFilesOwnKey) {
  EXPECT_THAT([] { records_in(with_metadata(R"("buildtime": "today")")); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(R"("buildtime": "today")")));
}

TEST_F(RpkiForms, AFileLastsAsLongAsItSaysAndOtherwiseADay) {
  const auto lifetime_with = [this](std::string_view more) {
    write("vrps.json", with_metadata(fmt::format(R"("generated": 4000000000{})", more)));
    const CalendarTime expiry = RpkiFile{path("vrps.json")}.read().records->roas.at(0).expiry;
    return (expiry - CalendarTime{Seconds{4000000000}}).count();
  };
  EXPECT_EQ(lifetime_with(R"(, "valid": 4000432000)"), 432000);
  EXPECT_EQ(lifetime_with(R"(, "valid": 4000003600)"), 3600);
  EXPECT_EQ(lifetime_with(R"(, "valid": 9999999999)"), 5999999999);
  EXPECT_EQ(lifetime_with(R"(, "valid": 0)"), 86400);
  EXPECT_EQ(lifetime_with(""), 86400);
}

TEST_F(RpkiForms, ACheckWarnsOfSkippedAndLapsedRecords) {
  using testing::ElementsAre;
  using testing::HasSubstr;
  EXPECT_THAT(warnings_of(with_metadata("")), ElementsAre());
  EXPECT_THAT(warnings_of(with_metadata(R"("valid": 1)")), ElementsAre(HasSubstr("have expired")));
  EXPECT_THAT(warnings_of(fmt::format(R"({{"roas": [{}, 5]}})", good)),
              ElementsAre(HasSubstr("vrps.json: skipped ROA 2")));
}

}  // namespace
}  // namespace kestrel::config
