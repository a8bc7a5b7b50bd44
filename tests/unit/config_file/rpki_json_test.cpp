#include "shell/config_file/rpki_json.hpp"

#include <sstream>

#include "unit/config_file/config_files.hpp"

namespace kestrel::config {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr CalendarTime forever = CalendarTime::max();
constexpr CalendarTime in_2030{std::chrono::seconds{1893456000}};

RpkiRecords parse(const std::string& text) {
  std::istringstream stream{text};
  return parse_rpki_json(stream);
}

using RpkiJson = ConfigFiles;

TEST_F(RpkiJson, RpkiClientsOutputIsRead) {
  const RpkiRecords records = parse(R"({
    "metadata": {"roas": 2, "aspas": 1, "talfiles": ["a.tal"]},
    "roas": [{"asn": 7, "prefix": "1.0.0.0/16", "maxLength": 24, "ta": "a", "expires": 1893456000}],
    "bgpsec_keys": [{"asn": 8, "ski": "00"}],
    "aspas": [{"customer_asid": 7, "expires": 1893456000, "providers": [8, 4200000000]}]})");
  EXPECT_THAT(records.roas, ElementsAre(FieldsAre(Roa{prefix("1.0.0.0/16"), 24, Asn{7}}, in_2030)));
  EXPECT_THAT(records.aspas, ElementsAre(FieldsAre(Aspa{Asn{7}, Asn{8}}, in_2030),
                                         FieldsAre(Aspa{Asn{7}, Asn{4200000000}}, in_2030)));
}

TEST_F(RpkiJson, RoutinatorsOutputIsReadAlsoAsWindowsSavesIt) {
  const RpkiRecords records = parse(
      "\xef\xbb\xbf{\r\n"
      R"(
    "roas": [{"asn": "AS0", "prefix": "2a00::/32", "maxLength": 48, "source": [
      {"chainValidity": {"notBefore": "2020-01-01T00:00:00Z", "notAfter": "2030-01-01T00:00:00Z"}},
      {"chainValidity": {"notAfter": "2029-01-01T00:00:00Z"}}]}],
    "aspas": [{"customer": "AS7", "providers": ["AS8"], "source": [{"path": null}]},
              {"customer": "AS8", "providers": [], "ta": "a"}]})"
      "\r\n");
  EXPECT_THAT(records.roas, ElementsAre(FieldsAre(Roa{prefix("2a00::/32"), 48, Asn{0}}, in_2030)));
  EXPECT_THAT(records.aspas, ElementsAre(FieldsAre(Aspa{Asn{7}, Asn{8}}, forever),
                                         FieldsAre(Aspa{Asn{8}, Asn{0}}, forever)));
}

TEST_F(RpkiJson, AFaultIsNamedWithItsRecord) {
  const std::string config = router + "[rpki]\nfile = 'vrps.json'";
  EXPECT_THAT(error(router + "[rpki]"), HasSubstr(R"(needs "caches" or "file")"));
  EXPECT_THAT(error(router + "[rpki]\nfile = '.'"), HasSubstr("not a regular file"));
  EXPECT_THAT(error(config), HasSubstr("vrps.json: cannot read it: No such file"));
  for (const auto& [text, complaint] : std::vector<std::pair<std::string, std::string>>{
           {"", "bad JSON"},
           {"ASN,IP Prefix,Max Length", "bad JSON"},
           {"[]", "not a JSON object"},
           {R"({"error": "not ready"})", "neither"},
           {R"({"x": )" + std::string(100, '['), "nested too deeply"},
           {R"({"roas": {}})", R"(a value of "roas")"},
           {R"({"roas": [{"asn": 1, "prefix": "1.0.0.0/8"}, {"as)", "ROA 2: bad JSON"},
           {R"({"roas": [{"asn": 1}]})", R"(ROA 1: it needs "prefix")"},
           {R"({"roas": [{"asn": 4294967296}]})", R"(a value of "asn")"},
           {R"({"roas": [{"asn": "1-2"}]})", R"(a value of "asn")"},
           {R"({"roas": [{"asn": 1, "prefix": "1.0.0.0/8", "maxLength": 7}]})", "length 7"},
           {R"({"roas": [{"asn": 1, "prefix": "1.0.0.0/8", "maxLength": 33}]})", "length 33"},
           {R"({"aspas": [{"customer": 1}]})", R"(ASPA 1: it needs "providers")"},
           {R"({"aspas": [{"customer": 1, "providers": [-1]}]})", R"(a value of "providers")"},
       }) {
    write("vrps.json", text);
    EXPECT_THAT(error(config), HasSubstr(complaint)) << text;
  }
}

}  // namespace
}  // namespace kestrel::config
