// A differential test of the header translation against TAYGA, an independent implementation. It
// runs in a network namespace of its own. CHAINKEEPER_SEED_COUNT sets the number of seeds.
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <future>
#include <map>
#include <random>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "net/file_descriptor.h"
#include "packet/family_translation.h"
#include "packet/headers.h"
#include "support/seed_count.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

constexpr const char* kTaygaPath = "/usr/sbin/tayga";
constexpr int kPacketsPerSeed = 2000;
const IpAddress kMappedIpv4 = *parse_address("198.18.0.1");
const IpAddress kMappedIpv6 = *parse_address("2001:db8:5::7");

// A TAYGA process on a TUN device of the calling thread's network namespace.
class Tayga {
 public:
  explicit Tayga(const Prefix& prefix) {
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
    EXPECT_EQ(std::system("ip tuntap add nat64 mode tun && ip link set nat64 mtu 9000 up"), 0);
    device_.sll_ifindex = static_cast<int>(if_nametoindex("nat64"));
    check_system_call(
        bind(socket_.get(), reinterpret_cast<const sockaddr*>(&device_), sizeof(device_)), "bind");
    const timeval timeout{.tv_usec = 100'000};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    const std::string config = fmt::format(
        "tun-device nat64\nipv4-addr 198.19.0.1\nipv6-addr 2001:db8:5::1\nprefix {}\nmap {} {}\n",
        to_string(prefix), to_string(kMappedIpv4), to_string(kMappedIpv6));
    const FileDescriptor file(memfd_create("tayga.conf", 0));
    check_system_call(write(file.get(), config.data(), config.size()), "write");
    std::string path = fmt::format("--config=/dev/fd/{}", file.get());
    std::string program = kTaygaPath;
    std::string flag = "--nodetach";
    const std::array<char*, 4> arguments{program.data(), flag.data(), path.data()};
    EXPECT_EQ(posix_spawn(&process_id_, kTaygaPath, nullptr, nullptr, arguments.data(), environ),
              0);
    translate_packet({});
  }
  Tayga(const Tayga&) = delete;
  Tayga& operator=(const Tayga&) = delete;
  ~Tayga() {
    if (process_id_ == 0) return;
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  // Returns what TAYGA writes for `bytes`. The translation of a marker ends that.
  std::vector<PacketBytes> translate_packet(const PacketBytes& bytes) {
    constexpr int kMaxTimeoutCount = 600;
    const std::string text = fmt::format("{}{}", kMarkerText, ++marker_count_);
    const PacketBytes marker =
        build_packet({.source = kServer, .destination = {kMappedIpv4}, .payload = text});
    if (!bytes.empty()) send_packet(bytes);
    send_packet(marker);
    std::vector<PacketBytes> packets;
    for (int timeout_count = 0; timeout_count < kMaxTimeoutCount;) {
      PacketBytes received(9000);
      sockaddr_ll sender{};
      socklen_t size = sizeof(sender);
      const auto byte_count = recvfrom(socket_.get(), received.data(), received.size(), 0,
                                       reinterpret_cast<sockaddr*>(&sender), &size);
      if (byte_count < 0) {
        ++timeout_count;
        send_packet(marker);  // The device drops packets until TAYGA has opened it.
        continue;
      }
      received.resize(byte_count);
      if (sender.sll_pkttype == PACKET_OUTGOING) continue;
      if (get_text(received).ends_with(text)) return packets;
      if (get_text(received).find(kMarkerText) == std::string::npos) packets.push_back(received);
    }
    throw std::runtime_error("TAYGA has not translated the marker within 60 s");
  }

 private:
  static constexpr std::string_view kMarkerText = "differential test marker ";

  void send_packet(const PacketBytes& bytes) {
    sockaddr_ll address = device_;
    address.sll_protocol = htons(bytes[0] >> 4U == 4 ? ETH_P_IP : ETH_P_IPV6);
    sendto(socket_.get(), bytes.data(), bytes.size(), 0,
           reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }

  FileDescriptor socket_{socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  sockaddr_ll device_{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  pid_t process_id_ = 0;
  int marker_count_ = 0;
};

// Generates the packets that reach a NAT64: outbound IPv6 and inbound IPv4.
class TranslationInputGenerator {
 public:
  TranslationInputGenerator(std::uint64_t seed, const Prefix& prefix)
      : random_(seed), prefix_(prefix) {}

  PacketBytes generate_packet(Direction direction) {
    is_ipv4_ = direction == Direction::kInbound;
    const IpAddress remote = generate_remote_address();
    if (draw(3) != 0) return generate_message(direction, remote, /*is_quoted=*/false);
    const PacketBytes quoted =
        generate_message(get_opposite(direction), remote, /*is_quoted=*/true);
    PacketSpec spec = make_spec(direction, is_ipv4_ ? generate_remote_address() : remote);
    spec.protocol = is_ipv4_ ? kIcmp : kIcmpV6;
    spec.icmp_type = is_ipv4_ ? std::array{3, 3, 3, 11, 12}[draw(5)] : 1 + draw(4);
    spec.icmp_code = draw(spec.icmp_type == 3 && is_ipv4_ ? 18 : 6);
    if (spec.icmp_type == 12) spec.icmp_rest = draw(24) << 24U;
    if (spec.icmp_type == 4) spec.icmp_rest = draw(44);
    if (spec.icmp_type == 2 || (is_ipv4_ && spec.icmp_type == 3 && spec.icmp_code == 4)) {
      spec.icmp_rest = is_ipv4_ && draw(4) == 0 ? 0 : 1000 + draw(1000);
    }
    spec.payload = get_text(quoted).substr(0, (is_ipv4_ ? 40 : 68) + draw(1100));
    return build_packet(spec);
  }

 private:
  std::uint32_t draw(std::uint32_t count) { return random_() % count; }

  IpAddress generate_remote_address() {
    const std::uint32_t address = (11U << 24U) + draw(80U << 24U);
    return is_ipv4_ ? IpAddress::from_ipv4(address) : embed_ipv4_address(prefix_, address);
  }

  PacketSpec make_spec(Direction direction, const IpAddress& remote_address) {
    const Endpoint local{is_ipv4_ ? kMappedIpv4 : kMappedIpv6,
                         static_cast<std::uint16_t>(random_())};
    const Endpoint remote{remote_address, static_cast<std::uint16_t>(random_())};
    const bool is_outbound = direction == Direction::kOutbound;
    return {.source = is_outbound ? local : remote,
            .destination = is_outbound ? remote : local,
            .tcp_sequence = draw(UINT32_MAX),
            .ttl = static_cast<std::uint8_t>(2 + draw(254)),
            .ip_id = static_cast<std::uint16_t>(random_()),
            .has_dont_fragment = draw(2) == 0};
  }

  PacketBytes generate_message(Direction direction, const IpAddress& remote, bool is_quoted) {
    PacketSpec spec = make_spec(direction, remote);
    spec.protocol = std::array{kTcp, kUdp, is_ipv4_ ? kIcmp : kIcmpV6}[draw(3)];
    spec.icmp_type = is_ipv4_ ? std::array{0, 8, 8, 13, 5}[draw(5)]
                              : std::array{128, 129, 128, 130, 135}[draw(5)];
    spec.icmp_rest = draw(UINT32_MAX);
    std::string payload(draw(draw(2) == 0 ? 64 : 1600), '\0');
    for (char& character : payload) character = static_cast<char>(random_());
    spec.payload = payload;
    PacketBytes bytes = build_packet(spec);
    const std::size_t transport_offset = is_ipv4_ ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes;
    if (spec.protocol == kUdp && !is_quoted && draw(10) == 0) {
      store_big_endian16(&bytes[transport_offset + udp::kChecksumOffset], 0);
    } else if (!payload.empty() && draw(10) == 0) {
      bytes.back() ^= 1U;  // The checksum is now invalid.
    }
    if (draw(4) == 0) {
      const auto fragments = fragment_packet(bytes, 8 * (3 + draw(150)), draw(UINT32_MAX));
      if (fragments.size() > 1) bytes = fragments[draw(fragments.size())];
    }
    const std::uint32_t traffic_class = draw(256);
    if (is_ipv4_) {
      bytes[1] = traffic_class;
      return add_ipv4_options(bytes, draw(5) == 0 ? 1 + draw(3) : 0);
    }
    store_big_endian32(bytes.data(), 6U << 28U | traffic_class << 20U | draw(1U << 20U));
    if (draw(5) != 0) return bytes;
    return add_ipv6_extension(bytes, std::array{0, 43, 60}[draw(3)], PacketBytes(8));
  }

  std::mt19937_64 random_;
  Prefix prefix_;
  bool is_ipv4_ = false;
};

// Returns the packets that a gateway sends for `input`.
std::vector<PacketBytes> translate_and_fragment(const Packet& input, const Prefix& prefix) {
  ByteWriter writer;
  const bool is_translated =
      input.is_ipv4()
          ? translate_to_ipv6(input.bytes, input.direction, {kMappedIpv6, prefix}, writer)
          : translate_to_ipv4(input.bytes, input.direction, kMappedIpv4.to_ipv4(), prefix.length,
                              /*ip_id=*/0, writer);
  if (!is_translated) return {};
  if (input.is_ipv4() && !input.has_dont_fragment && writer.size() > kMinIpv6Mtu) {
    return fragment_packet(writer.get_view(), 1232, input.ip_id);
  }
  return {PacketBytes(writer.get_view().begin(), writer.get_view().end())};
}

// Removes the deliberate differences that every packet has. `ttl_change` is 1 for TAYGA's.
void normalize_header(MutableByteView bytes, int ttl_change) {
  // Sections 4.1 and 5.1 decrement the TTL because the translator is a router. A gateway is a link
  // between two routers, which do that.
  const bool is_ipv4 = bytes[0] >> 4U == 4;
  bytes[is_ipv4 ? ipv4::kTtlOffset : ipv6::kHopLimitOffset] += ttl_change;
  if (!is_ipv4) return;
  // Section 5.1: DF is clear up to 1,260 bytes. TAYGA follows RFC 6145 and always sets it.
  if (load_big_endian16(&bytes[ipv4::kLengthOffset]) <= 1260)
    bytes[ipv4::kFragmentOffset] &= ~0x40U;
  set_ipv4_checksum(bytes.first(ipv4::kMinHeaderBytes));
}

void normalize_packet(PacketBytes& bytes, Direction direction, int ttl_change) {
  const Packet packet = parse_valid(bytes, direction);
  normalize_header(bytes, ttl_change);
  if (!packet.is_icmp_error) return;
  EXPECT_FALSE(packet.has_bad_icmp_checksum);
  const std::size_t quote_offset = packet.payload.data() - bytes.data();
  normalize_header(MutableByteView(bytes).subspan(quote_offset), 0);
  store_big_endian16(&bytes[quote_offset - icmp::kHeaderBytes + icmp::kChecksumOffset], 0);
}

// Returns the reason of a deliberate difference, with its section of RFC 7915, or nothing.
std::optional<std::string_view> explain_difference(const Packet& input,
                                                   const std::vector<PacketBytes>& actual,
                                                   const std::vector<PacketBytes>& reference) {
  if (actual.empty()) return std::nullopt;
  const bool is_icmp = input.protocol == kIcmp || input.protocol == kIcmpV6;
  const auto has_extension_header = [](ByteView bytes) {
    return bytes[0] >> 4U == 6 && bytes[ipv6::kNextHeaderOffset] != kIcmpV6;
  };
  const bool is_quote_fragment =
      input.is_icmp_error &&
      (input.is_ipv4() ? input.is_quote_fragment : load_big_endian16(&actual[0][34]) % 0x4000 != 0);
  if (is_quote_fragment) return "4.3 and 5.3: a quoted fragment is translated like any other";
  if (input.protocol == kIcmpV6 && input.icmp_type == 2 &&
      load_big_endian16(&input.payload.data()[-2]) < kMinIpv6Mtu) {
    return "RFC 8201 section 4: Packet Too Big below 1,280 bytes counts as 1,280";
  }
  if (!reference.empty()) return std::nullopt;
  // TAYGA drops the rest.
  if (input.protocol == kUdp && input.is_ipv4() && !input.is_fragment() &&
      load_big_endian16(&find_transport_message(input)[udp::kChecksumOffset]) == 0) {
    return "4.5: a missing UDP checksum is computed";
  }
  if (!is_icmp) return std::nullopt;
  if (!has_valid_checksum(input))
    return "4.2 and 5.2: an echo's checksum is adjusted, not verified";
  if (has_extension_header(input.bytes) || (input.is_icmp_error && input.flow.protocol == kIcmpV6 &&
                                            has_extension_header(input.payload))) {
    return "5.1: extension headers before ICMPv6 are skipped";
  }
  if (input.icmp_type == (input.is_ipv4() ? 12 : 4)) {
    return "4.2 and 5.2: Parameter Problem is translated";
  }
  if (!input.is_ipv4() && input.icmp_type == 1 && input.icmp_code == 3) {
    return "5.2: Address Unreachable becomes Host Unreachable";
  }
  const std::size_t quoted_data_offset =
      input.is_ipv4() ? ipv4::get_header_byte_count(input.payload) : ipv6::kHeaderBytes;
  if (input.is_icmp_error && input.flow.protocol == input.protocol &&
      icmp::is_echo_reply(input.protocol, input.payload[quoted_data_offset])) {
    return "4.3 and 5.3: a quoted echo reply is translated like any other";
  }
  if (input.is_icmp_error && input.flow.protocol == kTcp &&
      input.payload.size() < quoted_data_offset + tcp::kMinHeaderBytes) {
    return "4.3 and RFC 792: a quote may end within the TCP header";
  }
  return std::nullopt;
}

// Returns the number of packets by result, or nothing without the privileges.
std::optional<std::map<std::string_view, int>> compare_with_tayga(std::uint64_t seed) {
  if (unshare(CLONE_NEWNET) != 0 || access("/dev/net/tun", W_OK) != 0) return std::nullopt;
  const Prefix prefix = *parse_prefix(std::array{
      "64:ff9b::/96", "2001:db9::/32", "2001:db8:100::/40", "2001:db8:122::/48",
      "2001:db8:122:300::/56", "2001:db8:122:344::/64", "2001:db8:122:344:0:5::/96"}[seed % 7]);
  Tayga tayga(prefix);
  TranslationInputGenerator generator(seed, prefix);
  std::map<std::string_view, int> counts;
  for (int index = 0; index < kPacketsPerSeed && counts["unexplained"] < 5; ++index) {
    const auto direction = static_cast<Direction>(index % 2);
    const PacketBytes bytes = generator.generate_packet(direction);
    const Packet input = parse_valid(bytes, direction);
    std::vector<PacketBytes> actual = translate_and_fragment(input, prefix);
    std::vector<PacketBytes> reference = tayga.translate_packet(bytes);
    for (PacketBytes& packet : actual) normalize_packet(packet, direction, 0);
    for (PacketBytes& packet : reference) normalize_packet(packet, direction, 1);
    const std::string_view result =
        actual == reference ? (actual.empty() ? "both drop" : "equal")
                            : explain_difference(input, actual, reference).value_or("unexplained");
    ++counts[result];
    const auto format_start = [](const std::vector<PacketBytes>& packets) {
      if (packets.empty()) return std::string("none");
      return fmt::format("{} B {:02x}", packets[0].size(),
                         fmt::join(packets[0].begin(),
                                   packets[0].begin() + std::min<int>(packets[0].size(), 110), ""));
    };
    EXPECT_NE(result, "unexplained") << fmt::format(
        "seed {} packet {}: error {} protocol {}/{} type {} code {} fragment {}\n input {}\n "
        "actual {}\n tayga  {}",
        seed, index, input.is_icmp_error, input.protocol, input.flow.protocol, input.icmp_type,
        input.icmp_code, input.is_fragment(), format_start({bytes}), format_start(actual),
        format_start(reference));
  }
  return counts;
}

TEST(TaygaTest, TranslatesRandomPacketsAlike) {
  if (access(kTaygaPath, X_OK) != 0) GTEST_SKIP() << "it needs " << kTaygaPath;
  std::map<std::string_view, int> totals;
  for (int seed = 0; seed < get_seed_count(7); ++seed) {
    const auto counts = std::async(std::launch::async, compare_with_tayga, seed).get();
    if (!counts) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
    EXPECT_GT(counts->at("equal"), kPacketsPerSeed / 2);
    for (const auto& [result, count] : *counts) totals[result] += count;
  }
  for (const auto& [result, count] : totals) fmt::print("{:7} {}\n", count, result);
}

}  // namespace
}  // namespace chainkeeper
