#include "management/tokens.h"

#include <sodium/crypto_hash_sha256.h>
#include <sodium/randombytes.h>

#include <algorithm>
#include <array>
#include <thread>

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/config.h"
#include "chainkeeper/table.h"
#include "config/units.h"
#include "control/controller_client.h"
#include "control/etcd_schema.h"
#include "control/store_lookup.h"

namespace chainkeeper {
namespace {

// JSON, and outside /chainkeeper/, so that tokens outlast upgrades and restores.
constexpr const char* kTokensKey = "/chainkeeper-api/tokens";
constexpr std::size_t kMaxTokenCount = 1000;
constexpr std::size_t kMaxRevokedTokenCount = 2000;  // The ClusterSpec must hold them too.
constexpr Duration kTokenPublicationTimeout = 30s;
constexpr Duration kTokenSynchronizationInterval = 1s;
constexpr std::size_t kMaxTokenNameBytes = 64;
// A read costs etcd about 1 ms of CPU time, and any client can cause one.
constexpr Duration kMinTokenReadInterval = 10ms;
constexpr auto kRoleNames =
    std::to_array<std::string_view>({"viewer", "provisioning", "legal", "admin"});

// A secret has 256 random bits, so its hash needs no salt, and the time of a comparison of hashes
// reveals nothing.
std::string hash_secret(std::string_view secret) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), get_text_bytes(secret).data(), secret.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

// Version 0.2.0 has an array, and revokes a token by removing it, which a merge would undo. It
// refuses the object that replaces the array once the cluster has a copy.
bool has_revocations(const std::string& text) { return text.starts_with('{'); }

std::vector<Token> parse_tokens(const std::string& text) {
  std::vector<Token> tokens;
  try {
    const Json document = Json::parse(text);
    for (const Json& entry : has_revocations(text) ? document.at("tokens") : document) {
      const auto get_time = [&](const char* key) {
        return parse_time(entry.at(key).get<std::string>());
      };
      tokens.push_back({entry.at("name"), parse_role(entry.at("role").get<std::string>()),
                        entry.at("sha256"), get_time("created"), get_time("expires"),
                        entry.contains("revoked") ? get_time("revoked") : kNever});
    }
  } catch (const std::exception& error) {
    throw EtcdError(fmt::format("{} in etcd is damaged: {}", kTokensKey, error.what()));
  }
  return tokens;
}

std::string format_tokens(const std::vector<Token>& tokens, bool keeps_revocations) {
  Json entries = Json::array();
  for (const Token& token : tokens) {
    if (token.is_revoked() && !keeps_revocations) continue;
    entries.push_back({{"name", token.name},
                       {"role", get_role_name(token.role)},
                       {"sha256", token.hash},
                       {"created", format_time(token.creation_time)},
                       {"expires", format_time(token.expiry_time)}});
    if (token.is_revoked()) entries.back()["revoked"] = format_time(token.revocation_time);
  }
  return (keeps_revocations ? Json{{"tokens", entries}} : entries).dump();
}

EtcdEntry read_token_entry(EtcdClient& etcd) {
  EtcdEntry entry = read_from_any_endpoint(etcd, [&] { return etcd.read_key(kTokensKey); });
  if (!entry.value) entry.value = "[]";
  return entry;
}

// Returns nothing before `init`.
std::optional<RunningCluster> read_optional_cluster(const EtcdEndpoints& endpoints,
                                                    EtcdClient& etcd) {
  if (!read_from_any_endpoint(etcd, [&] { return etcd.read_key(kSummaryKey); }).value)
    return std::nullopt;
  return read_cluster(endpoints, etcd);
}

// etcd may have an old description of the cluster, together with its old tokens.
std::optional<RunningCluster> find_optional_cluster(const EtcdEndpoints& endpoints,
                                                    EtcdClient& etcd) {
  const std::optional<RunningCluster> cluster = read_optional_cluster(endpoints, etcd);
  return cluster ? std::optional(confirm_cluster(*cluster)) : std::nullopt;
}

bool stores_tokens(const std::optional<RunningCluster>& cluster) {
  return cluster && cluster->access.layout.protocol_version >=
                        decltype(ClusterSpec::api_tokens)::kAddedVersion;
}

using TokenChange = std::function<void(std::vector<Token>&)>;

// Applies `change` to the union of etcd's tokens and `cluster_tokens`. Stores and returns the
// result.
std::vector<Token> change_etcd_tokens(EtcdClient& etcd, const std::vector<Token>& cluster_tokens,
                                      bool needs_revocations, Time now, const TokenChange& change) {
  while (true) {
    const EtcdEntry entry = read_token_entry(etcd);
    std::vector<Token> tokens = merge_tokens(parse_tokens(*entry.value), cluster_tokens, now);
    change(tokens);
    const std::string text = format_tokens(
        tokens, !tokens.empty() && (needs_revocations || has_revocations(*entry.value)));
    if (text == *entry.value ||
        etcd.commit_transaction({.expected_mod_revisions = {{kTokensKey, entry.mod_revision}},
                                 .puts = {{kTokensKey, text}}})) {
      return merge_tokens(parse_tokens(text), {}, now);  // The text has rounded the times.
    }
  }
}

// Likewise for both copies.
void change_tokens(const EtcdEndpoints& endpoints, EtcdClient& etcd,
                   const std::optional<RunningCluster>& cluster, const TokenChange& change) {
  const Time now = std::chrono::system_clock::now();
  const std::vector<Token> cluster_tokens = cluster ? cluster->api_tokens : std::vector<Token>();
  const std::vector<Token> tokens =
      change_etcd_tokens(etcd, cluster_tokens, stores_tokens(cluster), now, change);
  if (!stores_tokens(cluster) || tokens == cluster_tokens) return;
  try {
    ControllerClient controller(endpoints, kTokenPublicationTimeout);
    controller.send_request(MergeTokensRequest{tokens, now});
    controller.wait_for_status(&ClusterStatus::is_spec_published, "the store nodes had the tokens");
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "only etcd has the change so far, and a controller will copy it: {}", error.what()));
  }
}

void change_tokens(const EtcdEndpoints& endpoints, const TokenChange& change) {
  EtcdClient etcd(endpoints);
  change_tokens(endpoints, etcd, find_optional_cluster(endpoints, etcd), change);
}

// Returns whether it has revoked any.
bool revoke_tokens_if(std::vector<Token>& tokens,
                      const std::function<bool(const Token&)>& is_selected) {
  bool has_revoked = false;
  for (Token& token : tokens) {
    if (token.is_revoked() || !is_selected(token)) continue;
    token.revocation_time = std::chrono::system_clock::now();
    has_revoked = true;
  }
  return has_revoked;
}

void check_token_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("._-@").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxTokenNameBytes || !std::ranges::all_of(name, is_allowed)) {
    throw InputError(
        fmt::format("NAME must have 1 to {} letters, digits and ._-@", kMaxTokenNameBytes));
  }
}

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Role parse_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found != kRoleNames.end()) return static_cast<Role>(found - kRoleNames.begin());
  throw InputError(
      fmt::format("\"{}\" is no role; the roles are {}", name, fmt::join(kRoleNames, ", ")));
}

std::string create_token(const EtcdEndpoints& etcd, const std::string& name, Role role, Time now,
                         Duration lifetime) {
  check_token_name(name);
  std::array<std::uint8_t, 32> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  std::string secret = fmt::format("ck_{:02x}", fmt::join(bytes, ""));
  change_tokens(etcd, [&](std::vector<Token>& tokens) {
    revoke_tokens_if(
        tokens, [&](const Token& token) { return token.name == name && token.expiry_time <= now; });
    if (std::ranges::any_of(tokens, [&](const Token& token) {
          return token.name == name && !token.is_revoked();
        })) {
      throw InputError(fmt::format("a token is named {} already; revoke it first", name));
    }
    const std::size_t revoked_count = std::ranges::count_if(tokens, &Token::is_revoked);
    if (tokens.size() - revoked_count >= kMaxTokenCount) {
      throw InputError(fmt::format("there are {} tokens, the limit; revoke some",
                                   tokens.size() - revoked_count));
    }
    if (revoked_count >= kMaxRevokedTokenCount) {
      throw InputError(fmt::format(
          "there are {} revoked tokens, the limit; each counts until a week after its expiry",
          revoked_count));
    }
    tokens.push_back({name, role, hash_secret(secret), now, now + lifetime});
  });
  return secret;
}

void revoke_token(const EtcdEndpoints& etcd, const std::string& name) {
  check_token_name(name);
  change_tokens(etcd, [&](std::vector<Token>& tokens) {
    if (!revoke_tokens_if(tokens, [&](const Token& token) { return token.name == name; })) {
      throw InputError(fmt::format("no token is named {}; `token list` shows them", name));
    }
  });
}

void import_tokens(const EtcdEndpoints& etcd, const std::vector<Token>& tokens) {
  if (tokens.empty()) return;
  EtcdClient client(etcd);
  change_etcd_tokens(client, tokens, /*needs_revocations=*/true, std::chrono::system_clock::now(),
                     [](auto&) {});
}

std::vector<Token> list_tokens(const EtcdEndpoints& etcd) {
  EtcdClient client(etcd);
  const std::optional<RunningCluster> cluster = find_optional_cluster(etcd, client);
  std::vector<Token> tokens = merge_tokens(parse_tokens(*read_token_entry(client).value),
                                           cluster ? cluster->api_tokens : std::vector<Token>(),
                                           std::chrono::system_clock::now());
  std::erase_if(tokens, std::mem_fn(&Token::is_revoked));
  return tokens;
}

std::jthread start_token_synchronization(EtcdEndpoints etcd) {
  return std::jthread([endpoints = std::move(etcd)](const std::stop_token& stop) {
    std::optional<EtcdClient> client;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, kTokenSynchronizationInterval,
                                                   [&] { return stop.stop_requested(); })) {
      try {
        if (!client) client.emplace(endpoints);
        change_tokens(endpoints, *client, read_optional_cluster(endpoints, *client), [](auto&) {});
      } catch (const std::exception& error) {
        client.reset();  // The certificate files may have changed.
        spdlog::debug("cannot synchronize the API's tokens: {}", error.what());
      }
    }
  });
}

std::optional<Token> TokenChecker::find_token(std::string_view secret,
                                              const std::vector<Token>& cluster_tokens) {
  const std::string hash = hash_secret(secret);
  std::unique_lock lock(mutex_);
  for (const std::uint64_t needed_count = started_read_count_ + 1;
       finished_read_count_ < needed_count;) {
    is_reading_ ? read_end_.wait(lock) : read_tokens(lock);
  }
  if (!error_.empty()) throw EtcdError("cannot check the token: " + error_);
  std::optional<Token> token;
  for (const std::vector<Token>* copy : {&std::as_const(tokens_), &cluster_tokens}) {
    const auto found = std::ranges::find(*copy, hash, &Token::hash);
    if (found == copy->end()) continue;
    if (found->is_revoked()) return std::nullopt;
    token = *found;
  }
  return token;
}

void TokenChecker::read_tokens(std::unique_lock<std::mutex>& lock) {
  is_reading_ = true;
  lock.unlock();
  std::this_thread::sleep_until(next_read_time_);
  next_read_time_ = std::chrono::steady_clock::now() + kMinTokenReadInterval;
  lock.lock();
  ++started_read_count_;
  lock.unlock();
  try {
    std::string text = *read_token_entry(etcd_).value;
    lock.lock();
    if (text != text_) tokens_ = parse_tokens(text);
    text_ = std::move(text);
    error_.clear();
  } catch (const std::exception& error) {
    if (!lock) lock.lock();
    error_ = error.what();
  }
  is_reading_ = false;
  finished_read_count_ = started_read_count_;
  read_end_.notify_all();
}

}  // namespace chainkeeper
