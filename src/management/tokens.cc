#include "management/tokens.h"

#include <sodium/crypto_hash_sha256.h>
#include <sodium/randombytes.h>

#include <algorithm>
#include <array>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/config.h"
#include "chainkeeper/table.h"
#include "config/units.h"

namespace chainkeeper {
namespace {

// JSON, and outside /chainkeeper/, so that tokens outlast upgrades and restores.
constexpr const char* kTokensKey = "/chainkeeper-api/tokens";
constexpr std::size_t kMaxTokenCount = 1000;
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

std::vector<Token> parse_tokens(const std::string& text) {
  std::vector<Token> tokens;
  try {
    for (const Json& entry : Json::parse(text)) {
      tokens.push_back({entry.at("name"), parse_role(entry.at("role").get<std::string>()),
                        entry.at("sha256"), parse_time(entry.at("created").get<std::string>()),
                        parse_time(entry.at("expires").get<std::string>())});
    }
  } catch (const std::exception& error) {
    throw EtcdError(fmt::format("{} in etcd is damaged: {}", kTokensKey, error.what()));
  }
  return tokens;
}

std::string format_tokens(const std::vector<Token>& tokens) {
  Json entries = Json::array();
  for (const Token& token : tokens) {
    entries.push_back({{"name", token.name},
                       {"role", get_role_name(token.role)},
                       {"sha256", token.hash},
                       {"created", format_time(token.creation_time)},
                       {"expires", format_time(token.expiry_time)}});
  }
  return entries.dump();
}

EtcdEntry read_token_entry(EtcdClient& etcd) {
  EtcdEntry entry = read_from_any_endpoint(etcd, [&] { return etcd.read_key(kTokensKey); });
  if (!entry.value) entry.value = "[]";
  return entry;
}

void change_tokens(EtcdClient& etcd, const std::function<void(std::vector<Token>&)>& change) {
  while (true) {
    const EtcdEntry entry = read_token_entry(etcd);
    std::vector<Token> tokens = parse_tokens(*entry.value);
    change(tokens);
    if (etcd.commit_transaction({.expected_mod_revisions = {{kTokensKey, entry.mod_revision}},
                                 .puts = {{kTokensKey, format_tokens(tokens)}}})) {
      return;
    }
  }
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

std::string create_token(EtcdClient& etcd, const std::string& name, Role role, Time now,
                         Duration lifetime) {
  check_token_name(name);
  std::array<std::uint8_t, 32> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  std::string secret = fmt::format("ck_{:02x}", fmt::join(bytes, ""));
  change_tokens(etcd, [&](std::vector<Token>& tokens) {
    std::erase_if(
        tokens, [&](const Token& token) { return token.name == name && token.expiry_time <= now; });
    if (std::ranges::count(tokens, name, &Token::name) != 0) {
      throw InputError(fmt::format("a token is named {} already; revoke it first", name));
    }
    if (tokens.size() >= kMaxTokenCount) {
      throw InputError(fmt::format("there are {} tokens, the limit; revoke some", tokens.size()));
    }
    tokens.push_back({name, role, hash_secret(secret), now, now + lifetime});
  });
  return secret;
}

void revoke_token(EtcdClient& etcd, const std::string& name) {
  check_token_name(name);
  change_tokens(etcd, [&](std::vector<Token>& tokens) {
    if (std::erase_if(tokens, [&](const Token& token) { return token.name == name; }) == 0) {
      throw InputError(fmt::format("no token is named {}; `token list` shows them", name));
    }
  });
}

std::vector<Token> list_tokens(EtcdClient& etcd) {
  return parse_tokens(*read_token_entry(etcd).value);
}

std::optional<Token> TokenChecker::find_token(std::string_view secret) {
  const std::string hash = hash_secret(secret);
  std::unique_lock lock(mutex_);
  for (const std::uint64_t needed_count = started_read_count_ + 1;
       finished_read_count_ < needed_count;) {
    is_reading_ ? read_end_.wait(lock) : read_tokens(lock);
  }
  if (!error_.empty()) throw EtcdError("cannot check the token: " + error_);
  const auto found = std::ranges::find(tokens_, hash, &Token::hash);
  return found == tokens_.end() ? std::nullopt : std::optional(*found);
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
