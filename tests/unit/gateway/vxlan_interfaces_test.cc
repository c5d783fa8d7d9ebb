#include "gateway/vxlan_interfaces.h"

#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <deque>
#include <iterator>
#include <map>
#include <set>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chainkeeper/config.h"
#include "gateway/batched_udp_socket.h"
#include "gateway/forwarder.h"
#include "gateway/host_network.h"
#include "gateway/worker.h"
#include "net/sockets.h"
#include "packet/checksum.h"
#include "support/loopback_address.h"
#include "support/reported_wait.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

std::unique_ptr<Interfaces> open_vxlan_interfaces(const SocketAddress& address,
                                                  const BySide<VxlanOptions>& options,
                                                  GatewayCounters& counters) {
  return open_vxlan_interface_set(address, options)->open_queues({}, counters);
}

using testing::ElementsAre;

constexpr MacAddress kPeerMac{2, 0, 0, 0, 0, 1};

// The probe has no SO_REUSEPORT, with which the kernel could choose the port of another socket.
SocketAddress find_free_address() {
  const FileDescriptor probe(check_system_call(socket(AF_INET, SOCK_DGRAM, 0), "socket"));
  const sockaddr_in native = to_sockaddr({get_process_loopback_ip(), 0});
  check_system_call(bind(probe.get(), reinterpret_cast<const sockaddr*>(&native), sizeof(native)),
                    "bind");
  return get_local_address(probe);
}

bool wait_until_readable(int descriptor) {
  pollfd request{descriptor, POLLIN};
  return poll(&request, 1, /*timeout=*/10'000) == 1;
}

PacketBytes build_frame(std::uint8_t vni, const MacAddress& destination, const MacAddress& source,
                        std::uint16_t ether_type, const PacketBytes& payload) {
  PacketBytes bytes{8, 0, 0, 0, 0, 0, vni, 0};
  bytes.insert(bytes.end(), destination.begin(), destination.end());
  bytes.insert(bytes.end(), source.begin(), source.end());
  bytes.push_back(ether_type >> 8U);
  bytes.push_back(ether_type & 0xffU);
  bytes.insert(bytes.end(), payload.begin(), payload.end());
  return bytes;
}

PacketBytes build_marked_packet(bool is_ipv4, Ecn ecn) {
  const unsigned traffic_class = 0xb8U | static_cast<unsigned>(ecn);
  if (is_ipv4) {
    PacketBytes packet = build_packet({kSubscriber, kServer});
    packet[1] = traffic_class;
    set_ipv4_checksum(MutableByteView(packet).first(20));
    return packet;
  }
  PacketBytes packet = build_packet({kSubscriberV6, kServerV6});
  store_big_endian16(packet.data(), 0x6000U | traffic_class << 4U);
  return packet;
}

class VxlanInterfacesTest : public testing::Test {
 protected:
  void send_datagram(const PacketBytes& bytes, Ecn ecn = Ecn::kNotEct) {
    std::ranges::copy(bytes, peer_.append_datagram(address_, bytes.size(), ecn).begin());
    peer_.flush();
    const int descriptor = interfaces_->get_descriptors().at(0);
    ASSERT_TRUE(wait_until_readable(descriptor));
    interfaces_->receive_packets(descriptor, [&](Side side, ByteView packet) {
      received_.emplace_back(side, PacketBytes(packet.begin(), packet.end()));
    });
  }

  void send_frame(std::uint8_t vni, std::uint16_t ether_type, const PacketBytes& payload) {
    send_datagram(build_frame(vni, kGatewayMacAddress, kPeerMac, ether_type, payload));
  }

  std::vector<PacketBytes> receive_frames(std::size_t count) {
    interfaces_->flush();
    std::vector<PacketBytes> frames;
    while (frames.size() < count && wait_until_readable(peer_.get_descriptor())) {
      peer_.receive_datagrams(count, [&](const SocketAddress& from, Ecn ecn, ByteView datagram) {
        source_ports_.push_back(from.port);
        outer_fields_.push_back(ecn);
        frames.emplace_back(datagram.begin(), datagram.end());
      });
    }
    return frames;
  }

  const SocketAddress peer_address_ = find_free_address();
  BatchedUdpSocket peer_{peer_address_};
  const SocketAddress address_ = find_free_address();
  GatewayCounters counters_;
  // The outside peer is another loopback address, so frames of the test on VNI 2 are not its own.
  BySide<VxlanOptions> options_{{peer_address_, kPeerMac, 1, 1450},
                                {{peer_address_.ip + 1, peer_address_.port}, kPeerMac, 2}};
  std::unique_ptr<Interfaces> interfaces_ = open_vxlan_interfaces(address_, options_, counters_);
  std::vector<std::pair<Side, PacketBytes>> received_;
  std::vector<Ecn> outer_fields_;            // Of the frames that the peer has received.
  std::vector<std::uint16_t> source_ports_;  // Likewise.
};

TEST_F(VxlanInterfacesTest, OneThreadReadsTheFramesOfAnOuterSourcePortInOrder) {
  const auto second_thread = open_vxlan_interfaces(address_, options_, counters_);
  const PacketBytes whole = build_packet({kSubscriber, kServer, kUdp, "0123456789"});
  const std::vector<PacketBytes> packets{whole, fragment_packet(whole, 16, 1).back(), whole};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  for (int port_index = 0; port_index < 64; ++port_index) {
    BatchedUdpSocket router(find_free_address());
    for (const PacketBytes& packet : packets) {
      const PacketBytes frame =
          build_frame(1, kGatewayMacAddress, kPeerMac, kIpv4EtherType, packet);
      std::ranges::copy(frame, router.append_datagram(address_, frame.size()).begin());
      router.flush();
    }
    std::set<const Interfaces*> readers;
    std::vector<PacketBytes> received_packets;
    while (received_packets.size() < packets.size()) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      for (Interfaces* thread : {interfaces_.get(), second_thread.get()}) {
        thread->receive_packets(thread->get_descriptors().at(0), [&](Side, ByteView packet) {
          readers.insert(thread);
          received_packets.emplace_back(packet.begin(), packet.end());
        });
      }
    }
    EXPECT_EQ(readers.size(), 1);
    EXPECT_EQ(received_packets, packets);
  }
}

// A router gives a flow's fragments another outer source port than its whole packets.
TEST_F(VxlanInterfacesTest, FlowKeepsItsOrderWhateverItsOuterSourcePorts) {
  const auto deadline = get_monotonic_time() + 60s;
  const auto send_packet = [](BatchedUdpSocket& router, const SocketAddress& to,
                              const PacketBytes& packet) {
    const PacketBytes frame = build_frame(1, kGatewayMacAddress, kPeerMac, kIpv4EtherType, packet);
    std::ranges::copy(frame, router.append_datagram(to, frame.size()).begin());
    router.flush();
  };
  // The kernel enables its timestamps asynchronously.
  for (MonotonicTime read_time; interfaces_->get_arrival_time().value_or(read_time) >= read_time;) {
    ASSERT_LT(get_monotonic_time(), deadline);
    send_packet(peer_, address_, build_packet({kSubscriber, kServer}));
    read_time = get_monotonic_time() + 500us;
    std::this_thread::sleep_for(1ms);
    interfaces_->receive_packets(interfaces_->get_descriptors().at(0), [](Side, ByteView) {});
  }
  constexpr std::size_t kThreadCount = 3;
  const SocketAddress address = find_free_address();
  const std::unique_ptr<InterfaceSet> set = open_vxlan_interface_set(address, options_);
  const FileDescriptor leader = open_shared_datagram_socket(find_free_address());
  const ClusterAccess access{{.cluster_id = 1, .partition_count = 1}, {get_local_address(leader)}};
  const AddressPlan plan{1, {*parse_prefix("100.64.0.0/10")}, {*parse_prefix("198.18.0.0/24")}};
  std::deque<HandoffQueue> queues;
  while (queues.size() < kThreadCount) queues.emplace_back(1U << 20U);
  ProgressBoard board(kThreadCount, get_monotonic_time());
  std::deque<GatewayWorker> workers;
  while (workers.size() < kThreadCount)
    workers.emplace_back(workers.size(), queues, board, *set, access, plan, WorkerOptions{});

  std::vector<PacketBytes> packets;
  for (std::uint16_t id = 0; id < 20; ++id) {
    const PacketBytes whole = build_packet({kSubscriber, kServer, kUdp, fmt::format("{:10}", id)});
    packets.push_back(whole);
    std::ranges::copy(fragment_packet(whole, 16, id), std::back_inserter(packets));
  }
  for (const PacketBytes& packet : packets) {
    BatchedUdpSocket router(find_free_address());
    send_packet(router, address, packet);
  }
  GatewayWorker& sender = workers[choose_sending_thread(packets[0], 0, 1, kThreadCount)];
  EdgeClient& edge = sender.get_client().get_edge();
  while (edge.get_pending_count(0) < packets.size()) {
    ASSERT_LT(get_monotonic_time(), deadline);
    for (GatewayWorker& worker : workers) {
      worker.run_once(0s);
      sender.run_once(0s);
    }
  }

  EXPECT_LT(sender.get_counters().received.inside.packet_count, packets.size());
  std::vector<PacketBytes> submitted_packets;
  edge.set_outcome_handler([&](std::uint32_t, const Outcome& outcome) {
    submitted_packets.emplace_back(outcome.packet.begin(), outcome.packet.end());
  });
  edge.flush();
  announce_leader(edge, leader, get_monotonic_time());
  sender.run_once(0s);
  edge.handle_datagram({}, build_outcome_datagram(sender.get_id(), packets.size()).get_view(),
                       get_monotonic_time());
  EXPECT_EQ(submitted_packets, packets);
}

TEST_F(VxlanInterfacesTest, FlowKeepsItsThreadWhileTheOtherThreadsStart) {
  constexpr std::size_t kThreadCount = 4;
  constexpr std::size_t kFlowCount = 32;
  interfaces_.reset();
  std::vector<BatchedUdpSocket> routers;
  while (routers.size() < kFlowCount) routers.emplace_back(find_free_address());
  const std::unique_ptr<InterfaceSet> set = open_vxlan_interface_set(address_, options_);
  std::vector<std::unique_ptr<Interfaces>> threads;
  while (threads.size() < kThreadCount) {
    threads.push_back(set->open_queues({threads.size(), kThreadCount}, counters_));
    for (std::uint16_t flow = 0; flow < kFlowCount; ++flow) {
      const PacketBytes frame = build_frame(1, kGatewayMacAddress, kPeerMac, kIpv4EtherType,
                                            build_packet({{kSubscriber.address, flow}, kServer}));
      std::ranges::copy(frame, routers[flow].append_datagram(address_, frame.size()).begin());
      routers[flow].flush();
    }
  }

  std::map<PacketBytes, std::set<const Interfaces*>> readers;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  for (std::size_t received_count = 0; received_count < kThreadCount * kFlowCount;) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    for (const std::unique_ptr<Interfaces>& thread : threads) {
      thread->receive_packets(thread->get_descriptors().at(0), [&](Side, ByteView packet) {
        readers[{packet.begin(), packet.end()}].insert(thread.get());
        ++received_count;
      });
    }
  }
  EXPECT_EQ(readers.size(), kFlowCount);
  for (const auto& [packet, flow_readers] : readers) EXPECT_EQ(flow_readers.size(), 1);
}

TEST_F(VxlanInterfacesTest, AcceptsOnlyIpFramesOfThePeerOfTheirSegment) {
  const PacketBytes packet = build_packet({kSubscriber, kServer});
  send_frame(1, kIpv4EtherType, packet);
  send_frame(2, kIpv4EtherType, packet);
  send_frame(3, kIpv4EtherType, packet);
  send_frame(1, 0x88cc, packet);
  send_datagram(PacketBytes(40));
  send_datagram({8});
  EXPECT_THAT(received_, ElementsAre(std::pair(Side::kInside, packet)));
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kUnknownVxlanPeer), 2);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kNotIp), 1);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kBadVxlanHeader), 2);
}

TEST_F(VxlanInterfacesTest, DecapsulatesEcnAsInRfc6040) {
  using enum Ecn;
  constexpr std::array kFields{kNotEct, kEct0, kEct1, kCe};
  // Figure 4: a row for each inner field, and a column for each outer one.
  constexpr std::array<std::array<std::optional<Ecn>, 4>, 4> kExpected{
      {{kNotEct, kNotEct, kNotEct, std::nullopt},
       {kEct0, kEct0, kEct1, kCe},
       {kEct1, kEct1, kEct1, kCe},
       {kCe, kCe, kCe, kCe}}};
  std::vector<std::pair<Side, PacketBytes>> expected_packets;
  for (const bool is_ipv4 : {true, false}) {
    for (std::size_t index = 0; index < 16; ++index) {
      send_datagram(
          build_frame(1, kGatewayMacAddress, kPeerMac, is_ipv4 ? kIpv4EtherType : kIpv6EtherType,
                      build_marked_packet(is_ipv4, kFields[index / 4])),
          kFields[index % 4]);
      if (const std::optional<Ecn> ecn = kExpected[index / 4][index % 4]) {
        expected_packets.emplace_back(Side::kInside, build_marked_packet(is_ipv4, *ecn));
      }
    }
  }
  EXPECT_EQ(received_, expected_packets);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kCongestion), 2);
}

TEST_F(VxlanInterfacesTest, CopiesEcnToTheOuterHeader) {
  using enum Ecn;
  std::vector<Ecn> expected_fields;
  for (const bool is_ipv4 : {true, false}) {
    for (const Ecn ecn : {kEct0, kEct0, kNotEct, kCe, kEct1, kEct1, kNotEct}) {
      interfaces_->send_packet(Side::kInside, build_marked_packet(is_ipv4, ecn));
      expected_fields.push_back(ecn);
    }
  }
  receive_frames(expected_fields.size());
  EXPECT_EQ(outer_fields_, expected_fields);
}

TEST_F(VxlanInterfacesTest, FinishesChecksumsAndSegmentsThatTheRouterOffloaded) {
  const std::string payload(2000, 'x');
  for (const std::size_t byte_count : {100, 2000}) {
    PacketBytes packet = build_packet({kSubscriber, kServer, kTcp, payload.substr(0, byte_count)});
    store_unaligned<std::uint16_t>(
        &packet[36], ~finish_checksum(sum_pseudo_header(kSubscriber.address, kServer.address, kTcp,
                                                        packet.size() - 20)));
    send_frame(1, kIpv4EtherType, packet);
  }
  std::vector<std::size_t> sizes;
  for (const auto& [side, packet] : received_) {
    sizes.push_back(packet.size());
    const ByteView segment = ByteView(packet).subspan(20);
    EXPECT_EQ(finish_checksum(
                  sum_pseudo_header(kSubscriber.address, kServer.address, kTcp, segment.size()) +
                  sum_words(segment)),
              0);
  }
  EXPECT_THAT(sizes, ElementsAre(140, 1280, 800));
}

TEST_F(VxlanInterfacesTest, SendsPacketsSinglyIfTheKernelRefusesSegmentation) {
  // Linux does not segment for a socket without checksums.
  const int enabled = 1;
  ASSERT_EQ(setsockopt(interfaces_->get_descriptors().at(0), SOL_SOCKET, SO_NO_CHECK, &enabled,
                       sizeof(enabled)),
            0);
  std::vector<PacketBytes> expected_frames;
  for (const char* payload : {"first", "other", "end"}) {
    const PacketBytes packet = build_packet({kServer, kSubscriber, kUdp, payload});
    interfaces_->send_packet(Side::kInside, packet);
    expected_frames.push_back(build_frame(1, kPeerMac, kGatewayMacAddress, kIpv4EtherType, packet));
  }
  EXPECT_EQ(receive_frames(expected_frames.size()), expected_frames);
}

TEST_F(VxlanInterfacesTest, KeepsBoundariesAndOrderOfBatchedPackets) {
  std::vector<PacketBytes> expected_frames;
  for (std::size_t index = 0; index < 150; ++index) {
    const std::string payload(index < 70 ? 100 : index * 7 % 50, static_cast<char>(index));
    const PacketBytes packet = build_packet({kServerV6, kSubscriberV6, kUdp, payload});
    interfaces_->send_packet(Side::kInside, packet);
    expected_frames.push_back(build_frame(1, kPeerMac, kGatewayMacAddress, kIpv6EtherType, packet));
  }
  EXPECT_TRUE(receive_frames(expected_frames.size()) == expected_frames);
}

TEST_F(VxlanInterfacesTest, GivesEachFlowOneSourcePortAndUsesMany) {
  for (const auto& [client, server] :
       {std::pair{kSubscriber, kServer}, {kSubscriberV6, kServerV6}}) {
    std::map<std::uint16_t, std::set<std::uint16_t>> ports_by_flow;
    source_ports_.clear();
    for (const char* payload : {"", "longer"}) {
      for (std::uint16_t port = 1000; port < 1200; ++port) {
        interfaces_->send_packet(Side::kInside, build_packet({.source = server,
                                                              .destination = {client.address, port},
                                                              .payload = payload}));
        ASSERT_EQ(receive_frames(1).size(), 1);
        ports_by_flow[port].insert(source_ports_.back());
      }
    }
    EXPECT_THAT(ports_by_flow, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
    EXPECT_EQ(std::set(source_ports_.begin(), source_ports_.end()).size(), 16);
  }
}

TEST_F(VxlanInterfacesTest, SendsFromTheListeningPortIfThatIsFixed) {
  options_.inside.has_fixed_source_port = true;
  interfaces_ = open_vxlan_interfaces(address_, options_, counters_);
  interfaces_->send_packet(Side::kInside, build_packet({kServer, kSubscriber}));
  receive_frames(1);
  EXPECT_THAT(source_ports_, ElementsAre(address_.port));
}

TEST_F(VxlanInterfacesTest, KeepsTheOrderOfFragmentsAndWholePackets) {
  const std::string payload(100, 'x');
  const PacketBytes whole = build_packet({kServer, kSubscriber, kUdp, payload});
  const std::vector<PacketBytes> fragments = fragment_packet(whole, 64, 7);
  std::vector<PacketBytes> expected_frames;
  for (const PacketBytes& packet : {whole, fragments.at(0), fragments.at(1), whole}) {
    interfaces_->send_packet(Side::kInside, packet);
    expected_frames.push_back(build_frame(1, kPeerMac, kGatewayMacAddress, kIpv4EtherType, packet));
  }
  ASSERT_EQ(receive_frames(4), expected_frames);
  EXPECT_NE(source_ports_[0], source_ports_[1]);
}

TEST_F(VxlanInterfacesTest, CountsFramesThatOverflowTheReceiveBuffer) {
  constexpr std::size_t kFrameCount = 1000;
  constexpr int kBufferBytes = 50'000;
  const int descriptor = interfaces_->get_descriptors().at(0);
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof(kBufferBytes)), 0);
  const PacketBytes frame = build_frame(1, kGatewayMacAddress, kPeerMac, kIpv4EtherType, {0x45});
  for (std::size_t index = 1; index < kFrameCount; ++index) {
    std::ranges::copy(frame, peer_.append_datagram(address_, frame.size()).begin());
    peer_.flush();
  }
  send_datagram(frame);
  EXPECT_LT(received_.size(), kFrameCount);
  EXPECT_EQ(received_.size() + counters_.get_drop_count(GatewayDrop::kReceiveBufferFull),
            kFrameCount);
}

TEST_F(VxlanInterfacesTest, AnswersArpRequestsButNotProbes) {
  // clang-format off
  send_frame(1, kArpEtherType, {0, 1, 8, 0, 6, 4, 0, 1,  2, 0, 0, 0, 0, 1,  0, 0, 0, 0,
                                0, 0, 0, 0, 0, 0,  10, 0, 0, 1});
  send_frame(1, kArpEtherType, {0, 1, 8, 0, 6, 4, 0, 1,  2, 0, 0, 0, 0, 1,  10, 0, 0, 1,
                                0, 0, 0, 0, 0, 0,  10, 0, 0, 2});
  const PacketBytes expected_reply{0, 1, 8, 0, 6, 4, 0, 2,  2, 0x43, 0x4b, 0, 0, 0,  10, 0, 0, 2,
                                   2, 0, 0, 0, 0, 1,  10, 0, 0, 1};
  // clang-format on
  EXPECT_THAT(receive_frames(1), ElementsAre(build_frame(1, kPeerMac, kGatewayMacAddress,
                                                         kArpEtherType, expected_reply)));
}

TEST_F(VxlanInterfacesTest, PacketThatWaitedInTheSocketKeepsItsArrivalTime) {
  const PacketBytes frame = build_frame(1, kGatewayMacAddress, kPeerMac, kIpv4EtherType,
                                        build_packet({kSubscriber, kServer}));
  const int descriptor = interfaces_->get_descriptors().at(0);
  // The kernel enables its timestamps shortly after the first request.
  std::this_thread::sleep_for(100ms);
  const MonotonicTime send_time = std::chrono::steady_clock::now();
  std::ranges::copy(frame, peer_.append_datagram(address_, frame.size()).begin());
  peer_.flush();
  ASSERT_TRUE(wait_until_readable(descriptor));
  const MonotonicTime queued_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(500ms);
  std::optional<MonotonicTime> arrival_time;
  interfaces_->receive_packets(
      descriptor, [&](Side, ByteView) { arrival_time = interfaces_->get_arrival_time(); });
  EXPECT_GE(arrival_time, send_time - 1ms);
  EXPECT_LE(arrival_time, queued_time + 400ms);
}

TEST_F(VxlanInterfacesTest, DerivesMtuFromRouteAndRejectsImpossibleOptions) {
  EXPECT_EQ(interfaces_->get_mtu(Side::kOutside), find_route(0, peer_address_).mtu - 50);
  options_.inside.mtu = 65535;
  EXPECT_THROW(open_vxlan_interfaces(address_, options_, counters_), InputError);
  options_.inside = options_.outside;
  EXPECT_THROW(open_vxlan_interfaces(address_, options_, counters_), InputError);
}

// Its base class comes first, so that the fixture's sockets are in the new network namespace.
struct PrivateNetwork {
  PrivateNetwork() {
    if (has_namespace) set_device_up("lo", /*is_up=*/true);
  }

  const bool has_namespace = unshare(CLONE_NEWNET) == 0;
};

class VxlanRouteTest : protected PrivateNetwork, public VxlanInterfacesTest {
 protected:
  static void set_route_mtu(int mtu) {
    ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_mtu = mtu}};
    control_device(SIOCSIFMTU, request, "set the MTU");
  }
};

TEST_F(VxlanRouteTest, FollowsAFallingMtuAndLosesNoSmallPacketBesideLargeOnes) {
  if (!has_namespace) GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  Forwarder forwarder(
      {.partition_count = 1, .subscriber_prefixes = {*parse_prefix("100.64.0.0/10")}}, *interfaces_,
      [](auto&&...) { return true; }, counters_);
  set_route_mtu(1400);
  const std::string payload(1400, 'x');
  const PacketBytes large = build_packet({.source = kServer,
                                          .destination = kSubscriber,
                                          .payload = payload,
                                          .has_dont_fragment = true});
  const PacketBytes small = build_packet({kServer, kSubscriber, kUdp, "small"});
  for (const PacketBytes& packet : {large, large, small})
    interfaces_->send_packet(Side::kInside, packet);
  EXPECT_THAT(receive_frames(1),
              ElementsAre(build_frame(1, kPeerMac, kGatewayMacAddress, kIpv4EtherType, small)));

  forwarder.advance_time(MonotonicTime{1s});
  EXPECT_EQ(interfaces_->get_mtu(Side::kInside), 1350);
  forwarder.handle_received_packet(Side::kOutside, large);
  EXPECT_EQ(counters_.get_drop_count(GatewayDrop::kTooBig), 1);
  set_route_mtu(9000);
  forwarder.advance_time(MonotonicTime{2s});
  EXPECT_EQ(interfaces_->get_mtu(Side::kInside), 1450);
}

TEST_F(VxlanRouteTest, FollowsARisingMtuUnlessTheOptionsSetOne) {
  if (!has_namespace) GTEST_SKIP() << "needs CAP_SYS_ADMIN";
  set_route_mtu(1500);
  const auto set = open_vxlan_interface_set({peer_address_.ip, 0}, options_);
  const std::unique_ptr<Interfaces> interfaces = set->open_queues({}, counters_);
  EXPECT_EQ(interfaces->get_mtu(Side::kOutside), 1450);
  set_route_mtu(9000);
  interfaces->update_mtus();
  EXPECT_EQ(interfaces->get_mtu(Side::kInside), 1450);
  EXPECT_EQ(interfaces->get_mtu(Side::kOutside), 8950);
}

TEST(MacAddressTest, ParsesOnlyTheColonForm) {
  EXPECT_EQ(parse_mac_address("02:43:4B:00:00:00"), kGatewayMacAddress);
  for (const char* text : {"", "02-43-4b-00-00-00", "02:43:4b:00:00:0g", "2:43:4b:00:00:000"}) {
    EXPECT_FALSE(parse_mac_address(text)) << text;
  }
}

}  // namespace
}  // namespace chainkeeper
