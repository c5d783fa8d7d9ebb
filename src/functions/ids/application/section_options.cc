#include "section_options.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "../rule_syntax.h"
#include "file_magic.h"
#include "value_keywords.h"

namespace chainkeeper::ids {
namespace {

// Returns 0 for any other name.
ApplicationSet find_named_applications(std::string_view name) {
  if (name == "http") return kHttpVersions;
  if (name == "dcerpc") return make_application_set(Application::kDcerpc, Application::kSmb);
  if (name == "http1") name = "http";
  if (name == "ssl") name = "tls";
  const auto* const found = std::ranges::find(kApplicationNames, name);
  if (name.empty() || found == kApplicationNames.end()) return 0;
  return make_application_set(found - kApplicationNames.begin());
}

bool is_hexadecimal(Buffer buffer) {
  return buffer == Buffer::kCertificateFingerprint || buffer == Buffer::kCertificateSerial ||
         buffer == Buffer::kJa3Hash;
}

// A QUIC packet's header is known before its ClientHello, which is matched only when complete.
Progress get_section_progress(const BufferChoice& choice) {
  const bool is_quic_name = choice.buffer == Buffer::kServerName &&
                            has_application(choice.applications, Application::kQuic);
  return is_quic_name ? Progress::kHeaders : get_progress(choice.buffer);
}

void restrict_rule(std::string_view keyword, const BufferChoice& choice, Rule& rule) {
  rule.applications &= choice.applications;
  if (rule.applications == 0 || rule.protocol == RuleProtocol::kIcmp) {
    throw UnsupportedRule(keyword, "the rule is for another protocol");
  }
  if (!choice.is_to_server) return;
  if (rule.is_to_server == !*choice.is_to_server) {
    throw UnsupportedRule(keyword, "the rule is for the other direction");
  }
  rule.is_to_server = choice.is_to_server;
}

}  // namespace

bool SectionOptions::has_keyword(std::string_view keyword) {
  return PayloadOptions::has_keyword(keyword) || keyword == "pkt_data" || keyword == "uricontent" ||
         keyword == "app-layer-protocol" || find_sticky_buffer(keyword) != nullptr ||
         find_content_modifier(keyword) != nullptr || find_value_parser(keyword) != nullptr;
}

void SectionOptions::add_option(std::string_view keyword, std::string_view value) {
  if (PayloadOptions::has_keyword(keyword)) return add_payload_option(keyword, value);
  if (const ValueParser parse = find_value_parser(keyword)) {
    ValueCondition condition = parse(value);
    add_section(keyword, condition.choice).test_value = std::move(condition.test_value);
  } else if (keyword == "app-layer-protocol") {
    add_protocol_test(value);
  } else if (keyword == "uricontent") {
    add_payload_option("content", value);
    add_option("http_uri", {});
  } else if (!value.empty()) {
    throw_unexpected("no value", value);
  } else if (const BufferChoice* choice = find_content_modifier(keyword)) {
    Section& section = find_or_add_section(keyword, *choice);
    latest_content_->options.move_last_content(section.options);
    latest_content_ = latest_search_ = &section;
  } else {
    sticky_ =
        keyword == "pkt_data" ? payload_ : &add_section(keyword, *find_sticky_buffer(keyword));
    latest_search_ = sticky_;
  }
}

void SectionOptions::add_protocol_test(std::string_view value) {
  const bool is_negated = consume_prefix(value, "!");
  const std::vector<std::string_view> items = split_items(value, ",");
  // A flow has one protocol, which is what the mode `final` tests.
  const bool has_supported_mode = items.size() == 1 || (items.size() == 2 && items[1] == "final");
  const ApplicationSet named = has_supported_mode ? find_named_applications(items[0]) : 0;
  if (named == 0) throw_unsupported_argument("app-layer-protocol", value);
  applications_ &=
      is_negated ? kAllApplications ^ named ^ make_application_set(Application::kUnknown) : named;
}

void SectionOptions::add_payload_option(std::string_view keyword, std::string_view value) {
  Section* section = sticky_;
  if (PayloadOptions::is_content_modifier(keyword)) {
    section = latest_content_;
  } else if (keyword == "content") {
    latest_content_ = latest_search_ = section;
  } else if (keyword == "pcre") {
    const BufferChoice* choice = find_pcre_buffer(get_pcre_flags(value));
    if (choice != nullptr) section = &find_or_add_section(keyword, *choice);
    latest_search_ = section;
  } else if (keyword == "base64_data" || value.find("relative") != std::string_view::npos) {
    section = latest_search_;
    // The later keywords read the decoded bytes, also after a content modifier.
    if (keyword == "base64_data") sticky_ = section;
  }
  section->options.add_option(keyword, value);
  if (keyword == "content" && is_hexadecimal(section->choice.buffer)) {
    section->options.add_option("nocase", {});
  }
}

SectionOptions::Section& SectionOptions::add_section(std::string_view keyword,
                                                     const BufferChoice& choice) {
  return sections_.emplace_back(Section{keyword, choice, PayloadOptions(variables_)});
}

SectionOptions::Section& SectionOptions::find_or_add_section(std::string_view keyword,
                                                             const BufferChoice& choice) {
  const auto found =
      std::find_if(sections_.rbegin(), sections_.rend(), [&](const Section& section) {
        return section.choice.buffer == choice.buffer &&
               section.choice.is_to_server == choice.is_to_server && !section.test_value;
      });
  return found == sections_.rend() ? add_section(keyword, choice) : *found;
}

void SectionOptions::finish_rule(Rule& rule) {
  if (applications_ != kAllApplications) {
    rule.is_detection_only = rule.applications == kAllApplications && sections_.size() == 1;
    restrict_rule("app-layer-protocol", {.applications = applications_}, rule);
  }
  MatchPlan payload_plan = payload_->options.take_payload_plan();
  if (sections_.size() == 1) {
    rule.payload_plan = std::move(payload_plan);
    return;
  }
  sections_.pop_front();
  for (Section& section : sections_) {
    restrict_rule(section.keyword, section.choice, rule);
    rule.progress = std::max(rule.progress, get_section_progress(section.choice));
    // A missing database must stop the load, and not the first packet.
    if (std::string text; section.choice.buffer == Buffer::kFileMagic)
      append_file_description("", text);
    BufferPattern pattern = section.options.take_pattern();
    // The sections on an HTTP head are matched first, whatever their order is.
    if (pattern.imports_variables() && get_progress(section.choice.buffer) < Progress::kBody &&
        rule.progress >= Progress::kBody) {
      throw UnsupportedRule(section.keyword, "a buffer with variables must precede the body's");
    }
    rule.sections.push_back(
        {section.choice.buffer, std::move(pattern), std::move(section.test_value)});
  }
  if (payload_plan.chains.empty()) return;
  if (std::ranges::any_of(rule.sections, &BufferPattern::imports_variables,
                          &BufferSection::pattern)) {
    throw UnsupportedRule("pkt_data", "not supported in a rule whose buffers share a variable");
  }
  rule.sections.emplace_back().pattern.parts.push_back({.plan = std::move(payload_plan)});
  if ((rule.applications & kHttpVersions) != 0) {
    rule.progress = std::max(rule.progress, Progress::kBody);
  }
}

bool parse_application(std::string_view name, Rule& rule) {
  const ApplicationSet applications = find_named_applications(name);
  if (applications == 0) return false;
  rule.applications = applications;
  if (name != "dns" && name != "nfs") {
    rule.protocol = name == "quic" ? RuleProtocol::kUdp : RuleProtocol::kTcp;
  }
  return true;
}

}  // namespace chainkeeper::ids
