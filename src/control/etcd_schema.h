// The keys that a cluster has in etcd. Values use the encoding of base/codec.h.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "base/protocol_version.h"
#include "control/cluster_spec.h"
#include "control/etcd_client.h"

namespace chainkeeper {

// The NodeId of the elected controller, under its lease.
inline constexpr const char* kControllerKey = "/chainkeeper/controller";
// The same without a lease. That controller keeps acting while it is cut off from etcd.
inline constexpr const char* kLastControllerKey = "/chainkeeper/last_controller";
// format_key_fingerprints() of the controller that was elected last.
inline constexpr const char* kFingerprintKey = "/chainkeeper/key_fingerprints";
// The ClusterSpec, with empty bundles.
inline constexpr const char* kSpecKey = "/chainkeeper/spec";
inline constexpr const char* kSummaryKey = "/chainkeeper/summary";
// Followed by "VERSION/INDEX": the parts of a PackedBundle, which can exceed etcd's request limit.
inline constexpr std::string_view kBundlePrefix = "/chainkeeper/bundles/";
// Followed by "STEP/LEASE", without a value. See KeyStepLock.
inline constexpr std::string_view kKeyStepPrefix = "/chainkeeper/key_steps/";

inline std::string get_bundle_prefix(ConfigVersion version) {
  return fmt::format("{}{:016x}/", kBundlePrefix, static_cast<std::uint64_t>(version));
}

// Returns KeyRing::format_fingerprints of this process, or "" if it has no key.
std::string format_key_fingerprints();

// Throws InputError if the cluster has another key than this process. Nodes ignore such a process,
// so this only replaces a timeout by its cause.
void check_key_fingerprint(EtcdClient& etcd);

// Throws InputError if the cluster has rotated its key, and this process has missed that.
void check_key_is_current(EtcdClient& etcd);

// Calls `handle_progress` after each part. Throws EtcdError, also if the bundle does not exist.
PackedBundle read_bundle(
    EtcdClient& etcd, ConfigVersion version, const std::function<void()>& handle_progress = [] {});

template <typename T>
std::string encode_etcd_value(const T& value) {
  return std::string(get_text(encode_to_bytes(std::pair(get_protocol_magic(), value)).get_view()));
}

// Throws DecodeError.
template <typename T>
std::optional<T> decode_etcd_value(const EtcdEntry& entry) {
  if (!entry.value) return std::nullopt;
  ByteReader reader(get_text_bytes(*entry.value));
  check_protocol_magic(reader.read<std::uint64_t>(), "the cluster in etcd");
  return decode_whole<T>(reader);
}

}  // namespace chainkeeper
