#include "cli/holding_output.h"

#include <array>
#include <string>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "cli/output.h"

namespace chainkeeper {
namespace {

// By Evidence. A program that reads only `identity` gets a proven name, or null.
constexpr std::array kIdentityFieldNames{"identity", "reported_identity", "unconfirmed_identity",
                                         "identity"};

Json format_identity(const Holding& holding) {
  return Json::object_t(holding.identity.begin(), holding.identity.end());
}

std::string describe_identity(const Holding& holding) {
  if (holding.evidence == Evidence::kNone) return "";
  std::string text = " " + escape_terminal_controls(format_json_line(format_identity(holding)));
  if (holding.evidence == Evidence::kProven) return text;
  if (holding.evidence == Evidence::kReported) return text + " (reported, unconfirmed)";
  return fmt::format("{} (unconfirmed after {})", text, format_time(holding.confirmed_until));
}

}  // namespace

Json format_holding_json(const Holding& holding) {
  Json fields{{"subscriber_ip", holding.subscriber},
              {"start", format_time(holding.start)},
              {"end", holding.is_open ? Json() : Json(format_time(holding.end))},
              {"covered_until", format_time(holding.end)}};
  fields[kIdentityFieldNames.at(static_cast<std::size_t>(holding.evidence))] =
      holding.evidence == Evidence::kNone ? Json() : format_identity(holding);
  if (holding.evidence == Evidence::kUnconfirmed)
    fields["confirmed_until"] = format_time(holding.confirmed_until);
  if (holding.reported_prefix) fields["reported_prefix"] = to_string(*holding.reported_prefix);
  if (const std::optional<PortLease>& lease = holding.lease) {
    fields.update(
        {{"public_ip", holding.public_address},
         {"first_port", lease->first_port},
         {"last_port", lease->last_port},
         {"lease_start", format_time(lease->start)},
         {"lease_end", lease->is_open ? Json() : Json(format_time(lease->end))},
         {"end_inferred", false},
         {"end_missing", holding.end == lease->end && !lease->has_release && !lease->is_open},
         {"verified", lease->is_verified}});
  }
  return fields;
}

void print_holding(const Holding& holding, bool prints_json) {
  if (prints_json) return print_json(format_holding_json(holding));
  const std::optional<PortLease>& lease = holding.lease;
  const bool lacks_end = lease ? holding.end == lease->end && !lease->has_release : holding.is_open;
  fmt::print(
      "{}{} had {} from {} until {}{}{}\n",
      holding.reported_prefix ? to_string(*holding.reported_prefix) : holding.subscriber,
      describe_identity(holding),
      lease ? fmt::format("{}:{}-{}", holding.public_address, lease->first_port, lease->last_port)
            : "a session",
      format_time(holding.start), format_time(holding.end),
      !lacks_end ? ""
      : lease    ? " at least, with no release recorded"
                 : ", where the files end",
      !lease || lease->is_verified ? "" : " (unverified: the event file has no hashes)");
}

}  // namespace chainkeeper
