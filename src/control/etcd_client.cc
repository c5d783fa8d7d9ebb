#include "control/etcd_client.h"

#include <netinet/tcp.h>

#include <charconv>
#include <mutex>
#include <set>

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>
#include <nlohmann/json.hpp>

#include "base/invariant.h"
#include "chainkeeper/address.h"
#include "chainkeeper/config.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

using Json = nlohmann::json;

constexpr auto kConnectTimeout = 1s;

// The gateway encodes 64-bit integers as strings, and omits fields that are zero or false.
std::int64_t get_integer(const Json& object, const char* field) {
  const std::string text = object.value(field, "0");
  std::int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

std::string get_bytes_field(const Json& object, const char* field) {
  std::string bytes;
  if (absl::Base64Unescape(object.value(field, ""), &bytes)) return bytes;
  throw EtcdError(fmt::format("the field \"{}\" of etcd's reply is not base64", field));
}

Json make_prefix_range(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(end)}};
}

httplib::Request make_request(const std::string& path, const Json& body) {
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.set_header("Content-Type", "application/json");
  request.body = body.dump();
  return request;
}

std::string describe_refusal(const httplib::Response& response, const Json& reply) {
  // The error of a streaming call is nested.
  for (const char* path : {"/message", "/error/message"}) {
    const Json::json_pointer pointer(path);
    if (reply.contains(pointer) && reply[pointer].is_string()) return reply[pointer];
  }
  return fmt::format("HTTP {}, with no reply of the JSON gateway of etcd 3.4 or later",
                     response.status);
}

std::string describe_failure(httplib::Error error) {
  switch (error) {
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed";
    case httplib::Error::SSLLoadingCerts:
      return "--etcd-ca-file holds no PEM certificate";
    case httplib::Error::SSLServerVerification:
      return "its certificate is not from the authority of --etcd-ca-file, or names another host";
    default:
      return "no reply; it is overloaded, has no leader, or needs https:// or a client certificate";
  }
}

// etcd is silent on an idle watch for minutes. The probes end a connection within 2 s of a cut,
// before the backoff of etcd's retransmissions grows long. They cost the etcd process nothing.
void enable_keepalive_probes(socket_t socket) {
  for (const auto [level, option, value] : {std::array<int, 3>{SOL_SOCKET, SO_KEEPALIVE, 1},
                                            {IPPROTO_TCP, TCP_KEEPIDLE, 1},
                                            {IPPROTO_TCP, TCP_KEEPINTVL, 1},
                                            {IPPROTO_TCP, TCP_KEEPCNT, 1}}) {
    setsockopt(socket, level, option, &value, sizeof(value));
  }
}

EtcdEntry parse_entry(const Json& key_value, const Json& header) {
  return {get_bytes_field(key_value, "value"), get_integer(key_value, "mod_revision"),
          get_integer(header, "revision")};
}

std::unique_ptr<httplib::Client> make_connection(const EtcdEndpoint& endpoint) {
  const std::string ip = to_string(IpAddress::from_ipv4(endpoint.address.ip));
  if (endpoint.tls_host.empty())
    return std::make_unique<httplib::Client>(ip, endpoint.address.port);
  const EtcdTlsFiles& files = endpoint.tls_files;
  auto connection = std::make_unique<httplib::Client>(
      fmt::format("https://{}:{}", endpoint.tls_host, endpoint.address.port),
      files.certificate_path, files.key_path);
  // httplib reads only the file's first certificate, without its intermediates.
  if (!connection->is_valid() ||
      (!files.certificate_path.empty() &&
       SSL_CTX_use_certificate_chain_file(connection->ssl_context(),
                                          files.certificate_path.c_str()) != 1)) {
    throw InputError(fmt::format("{} and {} are not a PEM certificate and its private key",
                                 files.certificate_path, files.key_path));
  }
  connection->set_hostname_addr_map({{endpoint.tls_host, ip}});
  connection->set_ca_cert_path(files.ca_path);
  connection->enable_server_certificate_verification(true);
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(connection->ssl_context());
  // As for etcdctl, the authority need not be a root.
  X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
  // httplib also accepts the common name of a certificate whose alternative names are all others.
  // OpenSSL uses it only for a DNS name, and only without such names (RFC 6125 section 6.4.4).
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, endpoint.tls_host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(parameters, endpoint.tls_host.c_str(), 0);
  }
  return connection;
}

// The members whose last request from this process failed. A new client starts with another, so a
// hung member costs a process one timeout, and not one for each client.
class FailedMembers {
 public:
  // Other threads may still make requests while the process exits.
  static FailedMembers& get_instance() {
    static auto* const members = new FailedMembers;
    return *members;
  }

  void record_result(const SocketAddress& address, bool has_failed) {
    const std::scoped_lock lock(mutex_);
    if (has_failed) {
      addresses_.insert(address);
    } else {
      addresses_.erase(address);
    }
  }

  std::size_t choose_first_index(const EtcdEndpoints& endpoints) {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find_if(endpoints, [&](const EtcdEndpoint& endpoint) {
      return !addresses_.contains(endpoint.address);
    });
    return found == endpoints.end() ? 0 : found - endpoints.begin();
  }

 private:
  std::mutex mutex_;
  std::set<SocketAddress> addresses_;
};

}  // namespace

struct EtcdClient::State {
  httplib::Client& get_connection(Duration read_timeout) {
    connections[index]->set_read_timeout(read_timeout);
    return *connections[index];
  }

  void select_next_endpoint() { index = (index + 1) % endpoints.size(); }

  template <typename Error = EtcdError>
  [[noreturn]] void fail(std::string_view cause) {
    const std::size_t failed_index = index;
    FailedMembers::get_instance().record_result(endpoints[index].address, /*has_failed=*/true);
    select_next_endpoint();
    throw Error(fmt::format("etcd at {}: {}", to_string(endpoints[failed_index].address), cause));
  }

  Json post(const std::string& path, const Json& body, Duration timeout = kRequestTimeout) {
    httplib::Response response;
    httplib::Error error{};
    httplib::Request request = make_request(path, body);
    get_connection(timeout).send(request, response, error);
    if (error == httplib::Error::Connection || error == httplib::Error::ConnectionTimeout) {
      fail<EtcdConnectionError>("cannot connect");
    }
    // The gateway ends an error reply with an HTTP trailer, at which httplib fails after it has
    // read the status and the body.
    if (error != httplib::Error::Success && response.status < 400) fail(describe_failure(error));
    Json reply = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    // A streaming call, such as a keep-alive, wraps its reply, and reports errors with status 200.
    if (reply.is_object() && reply.contains("result")) reply = Json(reply["result"]);
    if (response.status != 200 || !reply.is_object() || !reply.contains("header")) {
      fail(describe_refusal(response, reply));
    }
    FailedMembers::get_instance().record_result(endpoints[index].address, /*has_failed=*/false);
    return reply;
  }

  EtcdEndpoints endpoints;
  std::vector<std::unique_ptr<httplib::Client>> connections;  // Parallel to `endpoints`.
  std::size_t index = 0;
};

EtcdClient::EtcdClient(const EtcdEndpoints& endpoints) : state_(std::make_unique<State>()) {
  CHECK_INVARIANT(!endpoints.empty(), "endpoints is empty");
  state_->endpoints = endpoints;
  state_->index = FailedMembers::get_instance().choose_first_index(endpoints);
  for (const EtcdEndpoint& endpoint : endpoints) {
    auto& connection = state_->connections.emplace_back(make_connection(endpoint));
    connection->set_keep_alive(true);
    connection->set_tcp_nodelay(true);
    connection->set_socket_options(enable_keepalive_probes);
    connection->set_connection_timeout(kConnectTimeout);
    connection->set_write_timeout(kRequestTimeout);
  }
}

EtcdClient::~EtcdClient() = default;

std::size_t EtcdClient::get_endpoint_count() const { return state_->endpoints.size(); }

EtcdEntry EtcdClient::read_key(const std::string& key, Duration timeout) {
  const Json reply = state_->post("/v3/kv/range", {{"key", absl::Base64Escape(key)}}, timeout);
  const Json found = reply.value("kvs", Json::array());
  if (found.empty()) return {.store_revision = get_integer(reply["header"], "revision")};
  return parse_entry(found.front(), reply["header"]);
}

std::vector<std::string> EtcdClient::list_keys(const std::string& prefix) {
  Json request = make_prefix_range(prefix);
  request["keys_only"] = true;
  std::vector<std::string> keys;
  for (const Json& entry : state_->post("/v3/kv/range", request).value("kvs", Json::array())) {
    keys.push_back(get_bytes_field(entry, "key"));
  }
  return keys;
}

// etcd ignores unknown fields, so a misspelled guard would always hold. The tests make each fail.
bool EtcdClient::commit_transaction(const EtcdTransaction& transaction) {
  Json guards = Json::array();
  for (const auto& [key, value] : transaction.expected_values) {
    guards.push_back({{"key", absl::Base64Escape(key)},
                      {"target", "VALUE"},
                      {"value", absl::Base64Escape(value)}});
  }
  for (const auto& [key, revision] : transaction.expected_mod_revisions) {
    guards.push_back({{"key", absl::Base64Escape(key)},
                      {"target", "MOD"},
                      {"mod_revision", std::to_string(revision)}});
  }
  Json writes = Json::array();
  for (const EtcdPut& put : transaction.puts) {
    const Json request = {{"key", absl::Base64Escape(put.key)},
                          {"value", absl::Base64Escape(put.value)},
                          {"lease", std::to_string(put.lease)}};
    writes.push_back({{"request_put", request}});
  }
  for (const std::string& prefix : transaction.deleted_prefixes) {
    writes.push_back({{"request_delete_range", make_prefix_range(prefix)}});
  }
  return state_->post("/v3/kv/txn", {{"compare", guards}, {"success", writes}})
      .value("succeeded", false);
}

std::int64_t EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_integer(state_->post("/v3/lease/grant", {{"TTL", time_to_live.count()}}), "ID");
}

bool EtcdClient::renew_lease(std::int64_t lease) {
  return get_integer(state_->post("/v3/lease/keepalive", {{"ID", std::to_string(lease)}}), "TTL") >
         0;
}

void EtcdClient::revoke_lease(std::int64_t lease) {
  state_->post("/v3/lease/revoke", {{"ID", std::to_string(lease)}});
}

void EtcdClient::watch_key(const std::string& key, std::int64_t store_revision,
                           Duration idle_timeout,
                           const std::function<void(const EtcdEntry&)>& handle_entry) {
  const Json watch = {{"key", absl::Base64Escape(key)},
                      {"start_revision", std::to_string(store_revision + 1)},
                      {"filters", Json::array({"NODELETE"})}};
  httplib::Request request = make_request("/v3/watch", {{"create_request", watch}});
  // Makes a member end the watch if it is cut off from its leader, and so would miss events.
  request.set_header("Grpc-Metadata-hasleader", "true");
  bool is_created = false;
  MonotonicTime receive_time;
  std::string received;
  // Each line is a reply. An error or a cancellation leaves the connection open.
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    receive_time = get_monotonic_time();
    received.append(data, size);
    for (std::size_t end = 0; (end = received.find('\n')) != std::string::npos;) {
      const Json line = Json::parse(received.substr(0, end), nullptr, /*allow_exceptions=*/false);
      received.erase(0, end + 1);
      if (!line.contains("result") || line["result"].value("canceled", false)) return false;
      is_created = true;
      for (const Json& event : line["result"].value("events", Json::array())) {
        handle_entry(parse_entry(event.at("kv"), line["result"].at("header")));
      }
    }
    return true;
  };
  state_->get_connection(idle_timeout).send(request);
  if (!is_created) state_->fail("it did not start a watch");
  // The member has ended the watch or is unreachable. A new connection to it could take a timeout.
  if (get_monotonic_time() - receive_time < idle_timeout - 10ms) state_->select_next_endpoint();
}

void EtcdClient::cancel_request() {
  for (const auto& connection : state_->connections) connection->stop();
}

}  // namespace chainkeeper
