// `api` serves the HTTPS API: it authorizes each request, and passes it to its endpoint.
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "cli/api_endpoints.h"
#include "cli/management_commands.h"
#include "cli/monitoring_options.h"
#include "control/cluster_watcher.h"

namespace chainkeeper {
namespace {

constexpr std::ptrdiff_t kMaxCostlyRequestCount = 4;  // For each endpoint.

struct ApiOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  HttpsServer::Options server;
  std::vector<std::filesystem::path> event_directories;
};

using ApiVerdict = std::variant<HttpsResponse, HttpsAdmission>;

template <typename Result>
Result convert_errors(const std::function<Result()>& run) {
  try {
    return run();
  } catch (const HttpError& error) {
    HttpsResponse response = make_error_response(error.get_status(), error.what());
    // RFC 6750 section 3.
    if (response.status == 401)
      response.headers["WWW-Authenticate"] = R"(Bearer realm="chainkeeper")";
    return response;
  } catch (const InputError& error) {
    return make_error_response(400, error.what());
  } catch (const std::exception& error) {
    return make_error_response(503, error.what());
  }
}

class ApiRouter {
 public:
  explicit ApiRouter(ApiContext& context) : context_(context), tokens_(context.etcd) {
    for (const ApiEndpoint& endpoint : list_endpoints()) {
      if (endpoint.is_costly) costly_slots_.try_emplace(&endpoint, kMaxCostlyRequestCount);
    }
  }

  // Without a valid token, a client learns nothing else.
  ApiVerdict admit_request(HttpsRequest header) {
    ApiRequest request{.token = authenticate(header.authorization)};
    RequestTarget target = parse_request_target(header.target);
    request.header = std::move(header);
    request.parameters = std::move(target.parameters);
    std::string_view pattern;
    std::vector<std::string_view> methods;
    for (const ApiEndpoint& endpoint : list_endpoints()) {
      const std::optional<std::string> address = match_path(endpoint.path, target.path);
      if (!address || (!methods.empty() && endpoint.path != pattern)) continue;
      request.address = *address;
      if (endpoint.method == request.header.method) return admit_to_endpoint(endpoint, request);
      pattern = endpoint.path;
      methods.push_back(endpoint.method);
    }
    if (methods.empty()) throw HttpError(404, "no endpoint has this path; see openapi.json");
    const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
    HttpsResponse response = make_error_response(405, "this path allows only " + allowed);
    response.headers["Allow"] = allowed;
    return response;
  }

 private:
  Token authenticate(const std::string& authorization) {
    const std::string scheme = "Bearer ";
    if (!absl::StartsWithIgnoreCase(authorization, scheme)) {
      throw HttpError(401, "expected the header Authorization: Bearer TOKEN");
    }
    const std::optional<Token> token = tokens_.find_token(authorization.substr(scheme.size()),
                                                          context_.edge.get_cluster()->api_tokens);
    if (!token) throw HttpError(401, "the token is unknown or revoked");
    if (std::chrono::system_clock::now() >= token->expiry_time) {
      throw HttpError(401, "the token expired at " + format_time(token->expiry_time));
    }
    return *token;
  }

  HttpsAdmission admit_to_endpoint(const ApiEndpoint& endpoint, const ApiRequest& request) {
    const Role role = request.token.role;
    if (role != endpoint.role && role != Role::kAdmin && endpoint.role != Role::kViewer) {
      spdlog::warn("refused {} {} to the token {} of {}", endpoint.method, endpoint.path,
                   request.token.name, request.header.client_address);
      throw HttpError(403, fmt::format("the token's role is {}, and this needs {}",
                                       get_role_name(role), get_role_name(endpoint.role)));
    }
    for (const auto& [name, value] : request.parameters) {
      if (std::ranges::count(endpoint.parameter_names, name) != 0) continue;
      throw InputError(fmt::format("unknown parameter \"{}\"; this endpoint has [{}]", name,
                                   fmt::join(endpoint.parameter_names, ", ")));
    }
    return {
        endpoint.max_body_byte_count, [this, &endpoint, request](const HttpsBody& body) {
          return convert_errors<HttpsResponse>([&] { return respond(endpoint, request, body); });
        }};
  }

  HttpsResponse respond(const ApiEndpoint& endpoint, ApiRequest request, const HttpsBody& body) {
    request.body = body.text;
    request.arrival_time = body.arrival_time;
    if (!endpoint.is_costly) return endpoint.respond(context_, request);
    const RequestLimit::Slot slot = costly_slots_.at(&endpoint).acquire_slot();
    return endpoint.respond(context_, request);
  }

  ApiContext& context_;
  TokenChecker tokens_;
  std::map<const ApiEndpoint*, RequestLimit> costly_slots_;
};

// By the first digit of the status.
using ResponseCounts = std::array<std::atomic<std::uint64_t>, 6>;

void add_api_metrics(const ResponseCounts& counts, MetricSet& metrics) {
  for (const int digit : {2, 4, 5}) {
    metrics.add_sample("api_responses_total", "Responses, by the class of their status.",
                       counts.at(digit), {{"status", fmt::format("{}xx", digit)}});
  }
}

// The handlers' threads use the objects of the caller, so an error must not unwind it.
[[noreturn]] void follow_cluster(ClusterSession& session, ApiContext& context,
                                 MetricsServer* metrics, const ResponseCounts& counts) {
  try {
    ClusterWatcher watcher(session.cluster, [&] { return get_etcd_endpoints(context.cluster); });
    while (true) {
      session.run_for(50ms);
      context.poll_idle_queriers();
      if (metrics != nullptr && metrics->is_snapshot_requested()) {
        metrics->publish_snapshot(std::bind_front(add_api_metrics, std::cref(counts)));
      }
      if (auto update = watcher.take_update()) {
        session.apply_lookup(update->access);
        context.edge.set_cluster(std::move(*update));
      }
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "chainkeeper: {}\n", error.what());
    std::quick_exit(kExitFailure);
  }
}

int run_api(ApiOptions options, const FunctionRegistry& registry) {
  for (const std::filesystem::path& directory : options.event_directories) {
    if (is_directory(directory)) continue;
    throw InputError(fmt::format("--events-dir: {} is no directory", directory.string()));
  }
  if (options.event_directories.empty()) {
    options.event_directories = {get_cluster_directory(options.cluster).get_events_directory()};
  }
  ResponseCounts counts{};
  std::optional<ApiRouter> router;
  options.server.admit_request = [&](HttpsRequest header) {
    return convert_errors<ApiVerdict>([&] { return router->admit_request(std::move(header)); });
  };
  options.server.count_response = [&](unsigned status) { ++counts.at(status / 100); };
  HttpsServer server(options.server);
  const ReservedName name = reserve_node_name(options.monitoring, "api");
  const auto metrics = start_monitoring(options.monitoring, name.name);
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  ClusterSession session(wait_for_cluster(etcd));
  SharedEdge edge(session);
  ApiContext context{registry, options.cluster, etcd, options.event_directories, edge};
  router.emplace(context);
  server.start_accepting();
  spdlog::info("listening on https://{}", to_string(server.get_address()));
  follow_cluster(session, context, metrics.get(), counts);
}

}  // namespace

void add_api_command(Command& program, const FunctionRegistry& registry) {
  Command& api = program.add_subcommand("api", "Serve the HTTPS API");
  auto& options = api.create_options<ApiOptions>();
  api.add_required_option("--listen HOST:PORT", options.server.address, "Where clients connect");
  api.add_required_option("--cert-file FILE", options.server.certificate_path,
                          "The server's certificate and its chain, as PEM");
  api.add_required_option("--tls-key-file FILE", options.server.key_path, "Its private key");
  api.add_option("--events-dir DIR", options.event_directories,
                 "A collector's files, for look-ups (default: events/ in the local cluster's "
                 "directory)");
  add_cluster_options(api, options.cluster);
  add_monitoring_options(api, options.monitoring);
  api.set_footer("It holds no state, so any number can run. `token create` admits a client.");
  api.set_action([&] { return run_api(options, registry); });
}

}  // namespace chainkeeper
