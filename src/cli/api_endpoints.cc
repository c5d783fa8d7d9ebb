#include "cli/api_endpoints.h"

#include <charconv>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "base/json_text.h"
#include "cli/chain_reload.h"
#include "cli/holding_output.h"
#include "cli/lease_lookup.h"
#include "cli/running_config.h"
#include "cli/status_json.h"
#include "cli/subscriber_changes.h"
#include "management/subscriber_queries.h"
#include "verify/state_listing.h"

namespace chainkeeper {
namespace {

constexpr Duration kApiTimeout = 10s;
constexpr Duration kRequestSlotTimeout = 5s;
constexpr Duration kApiReloadTimeout = 300s;
// Any partition can hold the audit record of a look-up, so a stopped one must not prevent that.
constexpr Duration kAuditAttemptTimeout = 3s;
constexpr int kAuditAttemptCount = 4;
constexpr std::size_t kMaxIdleQuerierCount = 16;
constexpr std::size_t kMaxListedSubscriberCount = 10'000;
// Holds a configuration of the largest size, with JSON's escapes.
constexpr std::size_t kMaxConfigBodyBytes = std::size_t{192} << 20U;

HttpsResponse make_response(const Json& result) { return {200, format_json_line(result)}; }

template <typename Value>
void read_parameter(const ApiRequest& request, const std::string& name, Value& value) {
  const auto found = request.parameters.find(name);
  if (found == request.parameters.end()) return;
  try {
    parse_option_value(found->second, value);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", name, error.what()));
  }
}

std::string get_function_parameter(const ApiRequest& request) {
  std::string name;
  read_parameter(request, "function", name);
  return name;
}

// Runs `check`, whose errors name flags, as if they named the parameters.
void check_parameters(const std::function<void()>& check) {
  try {
    check();
  } catch (const InputError& error) {
    throw InputError(absl::StrReplaceAll(error.what(), {{"--", ""}, {"-ip", "_ip"}}));
  }
}

// The names differ from those that the archive indexes, so no look-up reads these records.
Json make_audit_fields(const ApiRequest& request, std::string_view action) {
  return {{"action", action},
          {"token", request.token.name},
          {"token_id", request.token.get_id()},
          {"role", get_role_name(request.token.role)},
          {"client_ip", request.header.client_address},
          {"request", request.header.method + " " + request.header.target}};
}

Json make_change_audit(const ApiRequest& request, std::string_view action) {
  Json fields = make_audit_fields(request, action);
  fields["address"] = request.address;
  return fields;
}

// An attempt that has timed out can still commit, so the record can repeat.
void write_audit_anywhere(ApiContext& context, const Json& fields) {
  SharedEdge::Sender sender(context.edge, kAuditAttemptTimeout);
  const std::uint32_t first_partition = context.next_audit_partition++;
  for (int attempt = 0;; ++attempt) {
    try {
      return write_audit_record(
          sender, (first_partition + attempt) % sender.get_cluster().plan.partition_count, fields);
    } catch (const std::runtime_error& error) {
      if (attempt + 1 < kAuditAttemptCount) continue;
      throw std::runtime_error(fmt::format("cannot write the audit record: {}", error.what()));
    }
  }
}

// A querier keeps its connections for later requests.
Json use_querier(ApiContext& context, const std::function<Json(FunctionQuerier&)>& query) {
  const RequestLimit::Slot slot = context.querier_limit.acquire_slot();
  std::unique_ptr<FunctionQuerier> querier;
  if (const std::lock_guard lock(context.mutex); !context.idle_queriers.empty()) {
    querier = std::move(context.idle_queriers.back());
    context.idle_queriers.pop_back();
  }
  if (!querier) querier = std::make_unique<FunctionQuerier>(context.statuses, kApiTimeout);
  Json result = query(*querier);
  const std::lock_guard lock(context.mutex);
  if (context.idle_queriers.size() < kMaxIdleQuerierCount) {
    context.idle_queriers.push_back(std::move(querier));
  }
  return result;
}

// Returns whether `addresses` was too long.
bool truncate_addresses(std::vector<IpAddress>& addresses) {
  if (addresses.size() <= kMaxListedSubscriberCount) return false;
  addresses.resize(kMaxListedSubscriberCount);
  return true;
}

HttpsResponse get_status(ApiContext& context, const ApiRequest& /*request*/) {
  return make_response(make_status_json(
      ControllerClient(context.etcd, kApiTimeout).fetch_status_of_acting_controller(),
      context.registry));
}

HttpsResponse get_top(ApiContext& context, const ApiRequest& request) {
  RankingOptions options;
  read_parameter(request, "by", options.order);
  read_parameter(request, "count", options.count);
  check_parameters([&] { check_ranking_options(options); });
  return make_response(use_querier(
      context, [&](FunctionQuerier& querier) { return rank_subscribers(querier, options); }));
}

HttpsResponse get_subscriber(ApiContext& context, const ApiRequest& request) {
  const IpAddress address =
      parse_subscriber(context.statuses.get_status()->config.plan, request.address);
  return make_response(use_querier(context, [&](FunctionQuerier& querier) {
    return describe_subscribers(querier, {address}).at(0);
  }));
}

HttpsResponse get_subscribers_by_imsi(ApiContext& context, const ApiRequest& request) {
  SubscriberScan scan{ScanSubject::kImsi};
  read_parameter(request, "imsi", scan.imsi);
  if (scan.imsi.empty()) throw InputError("the parameter imsi is required");
  return make_response(use_querier(context, [&](FunctionQuerier& querier) {
    std::vector<IpAddress> addresses = find_subscribers(querier, scan);
    const bool is_truncated = truncate_addresses(addresses);
    return Json{{"subscribers", describe_subscribers(querier, addresses)},
                {"truncated", is_truncated}};
  }));
}

HttpsResponse get_plans(ApiContext& context, const ApiRequest& /*request*/) {
  return make_response({{"plans", use_querier(context, list_plans)}});
}

// The process learns of a reload up to a second after its answer, so only a current chain may
// refuse a change. A refused change has had no effect.
HttpsResponse execute_change(ApiContext& context, const ApiRequest& request,
                             const std::function<Json(RecordSender&)>& change) {
  if (request.arrival_time == MonotonicTime::min())
    throw std::runtime_error("the client has closed its connection, so nothing was changed");
  SharedEdge::Sender sender(context.edge, kApiTimeout, request.arrival_time);
  try {
    return make_response(change(sender));
  } catch (const InputError&) {
    context.edge.set_cluster(find_cluster(context.etcd));
    SharedEdge::Sender current_sender(context.edge, kApiTimeout, request.arrival_time);
    if (current_sender.get_cluster().config_version == sender.get_cluster().config_version) throw;
    return make_response(change(current_sender));
  }
}

HttpsResponse put_plan(ApiContext& context, const ApiRequest& request) {
  const Json body = parse_user_json(request.body);
  if (body.size() != 1 || !body.contains("plan") || !body["plan"].is_string()) {
    throw InputError(R"(expected the body {"plan": NAME})");
  }
  Json audit = make_change_audit(request, "set_plan");
  audit["plan"] = body["plan"];
  return execute_change(context, request, [&](RecordSender& sender) {
    return assign_plan(sender, request.address, body["plan"], get_function_parameter(request),
                       audit);
  });
}

HttpsResponse post_release(ApiContext& context, const ApiRequest& request) {
  return execute_change(context, request, [&](RecordSender& sender) {
    return release_subscriber(sender, request.address, make_change_audit(request, "release"));
  });
}

HttpsResponse put_or_delete_block(ApiContext& context, const ApiRequest& request) {
  const std::string action = request.header.method == "PUT" ? "block" : "unblock";
  return execute_change(context, request, [&](RecordSender& sender) {
    return change_block(sender, action, request.address, get_function_parameter(request),
                        make_change_audit(request, action));
  });
}

void append_block(const std::string& function_name, const Json& address, Json block, Json& blocks) {
  block.update({{"function", function_name}, {"address", address}});
  blocks.push_back(std::move(block));
}

// The blocks of remote addresses are in the shards, which only the store nodes have.
void append_remote_blocks(ApiContext& context, Json& blocks) {
  ClusterSession session(SharedEdge::Sender(context.edge, kApiTimeout).get_cluster());
  LoadedChain chain{.config = {.functions = session.cluster.chain.functions}};
  for (const FunctionConfig& function : chain.config.functions) {
    chain.types.push_back(get_function_type(context.registry, function.type));
  }
  chain.factories.resize(chain.types.size());
  bind_tables(chain, session.cluster.table_layouts);
  Time time;
  for (const GroupStatus& group : context.statuses.get_status()->groups) {
    if (group.partition) time = std::max(time, group.partition->time);
  }
  for (const GroupId& group : session.cluster.access.layout.list_groups()) {
    const auto index = find_function_index(chain.config.functions, group.function_id);
    if (group.is_partition() || !index || chain.types[*index].name != "scan_detector") continue;
    std::optional<Snapshot> snapshot;
    session.client.get_snapshot_reader().read_snapshot(
        group, [&](Snapshot&& received) { snapshot = std::move(received); });
    session.run_until([&] { return snapshot.has_value(); }, kApiTimeout, "a shard sent its state");
    const auto add_row = [&](std::string_view, const Json& key, const Json& value) {
      append_block(chain.config.functions[*index].name, key, value, blocks);
    };
    visit_state_rows(chain, *index, group, *snapshot, time, add_row, "blocks");
  }
  // This sends the last snapshot's release. A store node with open ones warms no standby.
  session.run_for(1ms);
}

HttpsResponse get_blocks(ApiContext& context, const ApiRequest& /*request*/) {
  bool is_truncated = false;
  const Json subscribers = use_querier(context, [&](FunctionQuerier& querier) {
    std::vector<IpAddress> addresses = find_subscribers(querier, {ScanSubject::kBlocked});
    is_truncated = truncate_addresses(addresses);
    return describe_subscribers(querier, addresses);
  });
  Json blocks = Json::array();
  for (const Json& subscriber : subscribers) {
    for (const auto& [name, fields] : subscriber["functions"].items()) {
      if (fields.contains("block"))
        append_block(name, subscriber["address"], fields["block"], blocks);
    }
  }
  append_remote_blocks(context, blocks);
  return make_response({{"blocks", std::move(blocks)}, {"truncated", is_truncated}});
}

HttpsResponse get_leases(ApiContext& context, const ApiRequest& request) {
  LeaseQuestion question;
  read_parameter(request, "public_ip", question.public_address);
  read_parameter(request, "subscriber_ip", question.subscriber_address);
  read_parameter(request, "imsi", question.imsi);
  read_parameter(request, "port", question.port);
  read_parameter(request, "at", question.time);
  read_parameter(request, "since", question.since);
  read_parameter(request, "until", question.until);
  if (!question.is_lookup()) throw InputError("expected public_ip, subscriber_ip or imsi");
  check_parameters([&] { check_lease_question(question); });
  write_audit_anywhere(context, make_audit_fields(request, "look_up_lease"));
  LeaseAnswer answer;
  try {
    answer = look_up_lease(context.event_directories, question);
  } catch (const InputError& error) {
    throw HttpError(500, error.what());  // The archive is at fault, and not the request.
  }
  Json holdings = Json::array();
  for (const Holding& holding : answer.holdings) holdings.push_back(format_holding_json(holding));
  return make_response({{"result", answer.exit_status == kExitSuccess   ? "found"
                                   : answer.exit_status == kExitFailure ? "none"
                                                                        : "undetermined"},
                        {"holdings", std::move(holdings)},
                        {"messages", answer.messages}});
}

HttpsResponse make_versioned_response(const Json& result, ConfigVersion version) {
  return {200, format_json_line(result), {{"ETag", '"' + format_version(version) + '"'}}};
}

HttpsResponse get_config(ApiContext& context, const ApiRequest& /*request*/) {
  const RunningConfig running = fetch_running_config(context.etcd);
  if (running.cluster.confirmation != Confirmation::kQuorum) {
    throw std::runtime_error("no quorum of store nodes confirms the configuration");
  }
  return make_versioned_response(running.to_json(), running.cluster.config_version);
}

// RFC 9110 section 13.1.1, for one entity tag or "*".
std::optional<ConfigVersion> parse_if_match(const std::string& text) {
  if (text.empty()) throw HttpError(428, "If-Match must have the ETag of GET /v1/config");
  if (text == "*") return std::nullopt;
  std::string_view digits = text;
  if (digits.size() > 2 && digits.starts_with('"') && digits.ends_with('"')) {
    digits = digits.substr(1, digits.size() - 2);
  }
  std::uint64_t version = 0;
  if (std::from_chars(digits.begin(), digits.end(), version, 16).ptr == digits.end()) {
    return ConfigVersion{version};
  }
  throw HttpError(412, "If-Match is not one ETag of GET /v1/config");
}

// TOML cannot start with a brace. No path in the body is read from this host.
void apply_config_body(std::string_view body, ConfigBundle& bundle) {
  if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
  bundle.path = "the request";
  const std::size_t start = body.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos || body[start] != '{') {
    bundle.text = body;
    return;
  }
  const Json fields = parse_user_json(body);
  try {
    bundle.text = fields.at("text");
    // The list of paths that GET returns changes no file.
    if (!fields.contains("files") || fields["files"].is_array()) return;
    for (const auto& [path, content] : fields["files"].get_ref<const Json::object_t&>()) {
      content.is_null() ? bundle.files.erase(path)
                        : bundle.files.insert_or_assign(path, content).second;
    }
  } catch (const Json::exception&) {
    throw InputError(R"(expected TOML, or {"text": TOML, "files": {PATH: TEXT or null}})");
  }
}

HttpsResponse put_config(ApiContext& context, const ApiRequest& request) {
  const std::optional<ConfigVersion> expected_version = parse_if_match(request.header.if_match);
  std::string force = "false";
  read_parameter(request, "force", force);
  if (force != "true" && force != "false") throw InputError("force: expected true or false");
  RunningConfig running = fetch_running_config(context.etcd);
  // The files that the body omits are those of this version.
  const ConfigVersion replaced_version = running.cluster.config_version;
  if (expected_version.value_or(replaced_version) != replaced_version) {
    throw HttpError(412, "the running configuration is " + format_version(replaced_version));
  }
  apply_config_body(request.body, running.bundle);
  LoadedChain chain = load_chain_and_select_files(running.bundle, context.registry);
  std::vector<std::string> warnings = chain.warnings;
  Json audit = make_audit_fields(request, "reload");
  audit["replaced_version"] = format_version(replaced_version);
  const ReloadOptions options{force == "true", replaced_version,
                              [&](const std::vector<std::string>& added) {
                                warnings.insert(warnings.end(), added.begin(), added.end());
                              },
                              [&] {
                                audit["version"] = format_version(chain.version);
                                write_audit_anywhere(context, audit);
                              }};
  try {
    const bool has_changed =
        reload_chain({context.cluster, kApiReloadTimeout}, chain, context.registry, options);
    context.statuses.expire_status();
    return make_versioned_response(
        {{"version", audit["version"]}, {"changed", has_changed}, {"warnings", warnings}},
        chain.version);
  } catch (const VersionMismatch& error) {
    throw HttpError(412, error.what());
  }
}

}  // namespace

RequestLimit::Slot RequestLimit::acquire_slot() {
  if (slots_.try_acquire_for(kRequestSlotTimeout)) return Slot(&slots_);
  throw HttpError(429,
                  fmt::format("{} such requests are running; repeat this one later", max_count_));
}

std::span<const ApiEndpoint> list_endpoints() {
  constexpr bool kCostly = true;
  static const std::vector<ApiEndpoint> endpoints{
      {"GET", "/v1/status", Role::kViewer, get_status},
      {"GET", "/v1/top", Role::kViewer, get_top, {"by", "count"}, kCostly},
      {"GET", "/v1/subscribers", Role::kViewer, get_subscribers_by_imsi, {"imsi"}},
      {"PUT", "/v1/subscribers/{address}/plan", Role::kProvisioning, put_plan, {"function"}},
      {"POST", "/v1/subscribers/{address}/release", Role::kProvisioning, post_release},
      {"GET", "/v1/subscribers/{address}", Role::kViewer, get_subscriber},
      {"GET", "/v1/plans", Role::kViewer, get_plans},
      {"GET", "/v1/blocks", Role::kViewer, get_blocks, {}, kCostly},
      {"PUT", "/v1/blocks/{address}", Role::kProvisioning, put_or_delete_block, {"function"}},
      {"DELETE", "/v1/blocks/{address}", Role::kProvisioning, put_or_delete_block, {"function"}},
      {"GET",
       "/v1/leases",
       Role::kLegal,
       get_leases,
       {"public_ip", "port", "subscriber_ip", "imsi", "at", "since", "until"},
       kCostly},
      {"GET", "/v1/config", Role::kViewer, get_config, {}, kCostly},
      {"PUT", "/v1/config", Role::kAdmin, put_config, {"force"}, kCostly, kMaxConfigBodyBytes}};
  return endpoints;
}

}  // namespace chainkeeper
