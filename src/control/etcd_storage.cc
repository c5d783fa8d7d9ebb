#include "control/etcd_storage.h"

#include <set>

#include <spdlog/spdlog.h>

#include "control/etcd_schema.h"

namespace chainkeeper {
namespace {

constexpr std::chrono::seconds kLeaseTimeToLive{2};  // The minimum of a default etcd.
constexpr Duration kRenewalInterval = 250ms;
constexpr Duration kRetryDelay = 20ms;
constexpr int kFailureCountBeforeWarning = 50;
// The lease is renewed between parts, so even a slow etcd must store one within kLeaseTimeToLive.
constexpr std::size_t kBundlePartBytes = std::size_t{128} << 10U;

}  // namespace

void commit_fenced(EtcdClient& etcd, const NodeId& controller, EtcdTransaction transaction) {
  transaction.expected_values.emplace_back(kControllerKey, encode_etcd_value(controller));
  if (!etcd.commit_transaction(transaction)) throw EtcdError("a guard of a write to etcd failed");
}

EtcdStorage::EtcdStorage(const EtcdEndpoints& endpoints, SocketTransport& transport,
                         Listener listener)
    : id_(transport.get_id()),
      transport_(transport),
      listener_(std::move(listener)),
      tasks_(transport),
      etcd_(endpoints),
      worker_([this] { run_worker(); }) {}

void EtcdStorage::resign() {
  if (!worker_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_one();
  worker_.join();
  try {
    if (lease_ != 0) etcd_.revoke_lease(lease_);
  } catch (const std::exception& error) {
    spdlog::warn("cannot resign, so the lease will expire: {}", error.what());
  }
}

void EtcdStorage::save_spec(const ClusterSpec& spec) {
  const std::scoped_lock lock(mutex_);
  spec_write_ = {announced_election_, spec};
  wakeup_.notify_one();
}

void EtcdStorage::publish_summary(const ClusterSummary& summary) {
  const std::scoped_lock lock(mutex_);
  summary_write_ = {announced_election_, summary};
  wakeup_.notify_one();
}

void EtcdStorage::run_worker() {
  for (int failure_count = 0;;) {
    try {
      // A controller whose event loop is blocked lets its lease expire, as a paused one does.
      if (tasks_.probe_event_loop() < kLeaseTimeToLive) maintain_election();
      perform_write(spec_write_, &EtcdStorage::write_spec);
      perform_write(summary_write_, &EtcdStorage::write_summary);
      if (std::exchange(failure_count, 0) >= kFailureCountBeforeWarning) spdlog::info("etcd is up");
    } catch (const ProtocolVersionError& error) {
      return tasks_.post_task([error] { throw error; });
    } catch (const std::exception& error) {
      if (++failure_count == kFailureCountBeforeWarning) spdlog::warn("{}", error.what());
    }
    std::unique_lock lock(mutex_);
    wakeup_.wait_for(lock, failure_count > 0 ? kRetryDelay : kRenewalInterval, [&] {
      return is_stopping_ || (failure_count == 0 && (spec_write_ || summary_write_));
    });
    if (is_stopping_) return;
  }
}

void EtcdStorage::maintain_election() {
  if (lease_ != 0 && !etcd_.renew_lease(lease_)) lease_ = 0;
  EtcdEntry holder = etcd_.read_key(kControllerKey);
  // Two processes never hold one address. A restarted etcd would keep the ended one's lease for
  // over 3 s.
  const auto holder_id = decode_etcd_value<NodeId>(holder);
  const bool is_held_by_predecessor =
      election_ == 0 && holder_id && *holder_id != id_ && holder_id->address == id_.address;
  if (!holder.value || is_held_by_predecessor) {
    check_key_is_current(etcd_);  // Otherwise no node would hear this controller.
    if (lease_ == 0) lease_ = etcd_.grant_lease(kLeaseTimeToLive);
    // An etcd with an empty disk can give the new key the revision of the old one.
    if (election_mod_revision_ != 0) election_mod_revision_ = -1;
    etcd_.commit_transaction({.expected_mod_revisions = {{kControllerKey, holder.mod_revision}},
                              .puts = {{kControllerKey, encode_etcd_value(id_), lease_},
                                       {kLastControllerKey, encode_etcd_value(id_)},
                                       {kFingerprintKey, format_key_fingerprints()}}});
    holder = etcd_.read_key(kControllerKey);
  }
  if (holder.value != encode_etcd_value(id_)) {
    // A rotation of the key must find the standby controllers too.
    if (const auto elected = decode_etcd_value<NodeId>(holder)) {
      tasks_.post_task([this, elected] { transport_.announce_address(*elected); });
    }
    if (std::exchange(election_mod_revision_, 0) == 0) return;
    spdlog::warn("another controller has been elected");
    tasks_.post_task(listener_.handle_deposition);
    return;
  }
  // An old disk of etcd can hold this controller's key, but then its revision has gone back.
  const bool is_restored = holder.store_revision < last_store_revision_;
  if (holder.mod_revision != election_mod_revision_ || is_restored) {
    tasks_.post_task([this, stored = load_spec(), election = election_ + 1] {
      announced_election_ = election;
      listener_.handle_election(stored);
    });
    ++election_;
    election_mod_revision_ = holder.mod_revision;
    spdlog::info("this controller has been elected");
  }
  last_store_revision_ = holder.store_revision;
  if (std::string fingerprints = format_key_fingerprints(); fingerprints != fingerprints_) {
    commit_fenced(etcd_, id_, {.puts = {{kFingerprintKey, fingerprints}}});
    fingerprints_ = std::move(fingerprints);
  }
}

std::optional<ClusterSpec> EtcdStorage::load_spec() {
  const EtcdEntry entry = etcd_.read_key(kSpecKey);
  if (!entry.value) return std::nullopt;
  ClusterSpec spec = decode_spec(get_text_bytes(*entry.value));
  for (auto& [version, bundle] : spec.bundles) {
    bundle = read_bundle(etcd_, version, [this] { etcd_.renew_lease(lease_); });
  }
  check_spec(spec);
  return spec;
}

// A failed write stays in `slot`, unless a newer one has replaced it.
template <typename T>
void EtcdStorage::perform_write(std::optional<EtcdWrite<T>>& slot,
                                void (EtcdStorage::*write)(const T&)) {
  std::unique_lock lock(mutex_);
  std::optional<EtcdWrite<T>> pending = std::exchange(slot, std::nullopt);
  lock.unlock();
  if (!pending || pending->election != election_ || election_mod_revision_ == 0) return;
  try {
    (this->*write)(pending->value);
  } catch (const EtcdError&) {
    lock.lock();
    if (!slot) slot = std::move(pending);
    throw;
  }
}

// The bundles are written first, so the spec never names an incomplete one.
void EtcdStorage::write_spec(const ClusterSpec& spec) {
  const std::vector<std::string> bundle_keys = etcd_.list_keys(std::string(kBundlePrefix));
  std::set<std::string> unused_prefixes;
  for (const std::string& key : bundle_keys)
    unused_prefixes.insert(key.substr(0, key.rfind('/') + 1));
  const EtcdEntry stored = etcd_.read_key(kSpecKey);
  const ClusterSpec previous =
      stored.value ? decode_spec(get_text_bytes(*stored.value)) : ClusterSpec{};
  ClusterSpec stripped = spec;
  for (auto& [version, bundle] : stripped.bundles) {
    if (!previous.bundles.contains(version)) write_bundle(version, bundle);
    unused_prefixes.erase(get_bundle_prefix(version));
    bundle.clear();
  }
  // The guard keeps a delayed copy of this request from replacing a later revision.
  commit_fenced(etcd_, id_,
                {.expected_mod_revisions = {{kSpecKey, stored.mod_revision}},
                 .puts = {{kSpecKey, encode_spec(stripped)}},
                 .deleted_prefixes = {unused_prefixes.begin(), unused_prefixes.end()}});
  tasks_.post_task(listener_.handle_saved_spec);
}

void EtcdStorage::write_summary(const ClusterSummary& summary) {
  // As in write_spec, the guard stops a delayed copy of this request.
  commit_fenced(
      etcd_, id_,
      {.expected_mod_revisions = {{kSummaryKey, etcd_.read_key(kSummaryKey).mod_revision}},
       .puts = {{kSummaryKey, encode_etcd_value(summary)}}});
}

void EtcdStorage::write_bundle(ConfigVersion version, const PackedBundle& bundle) {
  const std::string prefix = get_bundle_prefix(version);
  commit_fenced(etcd_, id_, {.deleted_prefixes = {prefix}});
  for (std::size_t offset = 0; offset < bundle.size(); offset += kBundlePartBytes) {
    commit_fenced(etcd_, id_,
                  {.puts = {{fmt::format("{}{:010}", prefix, offset),
                             bundle.substr(offset, kBundlePartBytes)}}});
    etcd_.renew_lease(lease_);
  }
}

EtcdController::EtcdController(SocketTransport& transport, const EtcdEndpoints& endpoints,
                               const ControllerOptions& options)
    : storage_(endpoints, transport,
               {[this](std::optional<ClusterSpec> stored) {
                  controller_.handle_election(std::move(stored), get_monotonic_time());
                },
                [this] { controller_.handle_deposition(); },
                [this] { controller_.handle_saved_spec(); }}),
      controller_(transport, storage_, options) {}

}  // namespace chainkeeper
