// Assigns the payload keywords of a rule to its payload and to the buffers that it names.
#pragma once

#include <list>
#include <optional>
#include <string_view>

#include "../payload_options.h"
#include "../rule.h"
#include "buffer_keywords.h"

namespace chainkeeper::ids {

// The methods throw RuleSyntaxError or UnsupportedRule.
class SectionOptions {
 public:
  SectionOptions() = default;
  SectionOptions(const SectionOptions&) = delete;
  SectionOptions& operator=(const SectionOptions&) = delete;

  static bool has_keyword(std::string_view keyword);

  // Requires has_keyword.
  void add_option(std::string_view keyword, std::string_view value);

  // Sets the rule's sections or its payload plan, and narrows its applications and direction.
  void finish_rule(Rule& rule);

 private:
  struct Section {
    std::string_view keyword;
    BufferChoice choice;
    PayloadOptions options;
    ValueTest test_value;
  };

  Section& add_section(std::string_view keyword, const BufferChoice& choice);
  Section& find_or_add_section(std::string_view keyword, const BufferChoice& choice);
  void add_protocol_test(std::string_view value);
  void add_payload_option(std::string_view keyword, std::string_view value);

  ApplicationSet applications_ = kAllApplications;  // By `app-layer-protocol`.
  VariableList variables_;
  std::list<Section> sections_;
  Section* payload_ = &add_section("pkt_data", {});
  Section* sticky_ = payload_;
  // These differ from sticky_ after a modifier such as `http_uri`, or a pcre flag such as `U`.
  Section* latest_content_ = payload_;
  Section* latest_search_ = payload_;
};

// Sets the protocol and the applications of `rule`, if `name` is that of an application protocol.
bool parse_application(std::string_view name, Rule& rule);

}  // namespace chainkeeper::ids
