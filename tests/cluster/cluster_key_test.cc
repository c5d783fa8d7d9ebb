// A cluster with a key, and clients that lack it.
#include "net/process_keys.h"

#include <csignal>

#include <fmt/core.h>

#include "cluster/support/run_fixture.h"
#include "control/cluster_lookup.h"
#include "control/etcd_schema.h"
#include "launcher/cluster_directory.h"
#include "launcher/local_etcd.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

using Arguments = std::vector<std::string>;

// Keeps every datagram that an edge sends.
class RecordingTransport final : public Transport {
 public:
  explicit RecordingTransport(Transport& inner) : inner_(inner) {}

  const NodeId& get_id() const override { return inner_.get_id(); }
  void send_encoded_message(const NodeId& to, const MessageBuffer& message) override {
    inner_.send_encoded_message(to, message);
  }
  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override {
    datagrams_.emplace_back(to, PacketBytes(datagram.begin(), datagram.end()));
    inner_.send_encoded_datagram(to, datagram);
  }
  void disconnect(const NodeId& peer) override { inner_.disconnect(peer); }

  void replay_datagrams(SocketTransport& transport) const {
    for (const auto& [to, bytes] : datagrams_) transport.send_encoded_datagram(to, bytes);
    transport.flush();
  }

 private:
  Transport& inner_;
  std::vector<std::pair<SocketAddress, PacketBytes>> datagrams_;
};

// `load_percent` is measured, so it can change without a command.
Json get_functions_without_load(Json status) {
  for (Json& function : status["functions"]) function.erase("load_percent");
  return status["functions"];
}

class KeyedClusterTest : public RunFixture {
 protected:
  void SetUp() override {
    generate_key_file(get_path("key"));
    generate_key_file(get_path("other-key"));
    const ProgramResult result = run_command({"up", "--config", write_config("chain.toml", 100)});
    ASSERT_EQ(result.exit_status, 0) << result.standard_error;
    etcd = {ClusterDirectory(get_path("cluster")).find_endpoints()->etcd};
  }

  void TearDown() override {
    set_process_keys(std::nullopt);
    run_command({"down"});
  }

  std::string write_config(const std::string& name, int threshold) const {
    return write_file(name, fmt::format(R"(
      cluster.partitions = 1
      network.subscriber_prefixes = ["100.64.0.0/10"]
      function = [{{type = "scan_detector", threshold = {}}}])",
                                        threshold));
  }

  std::unique_ptr<RunningProgram> start_command(Arguments arguments,
                                                const std::string& key_name) const {
    arguments.push_back("--cluster-dir=" + get_path("cluster"));
    if (!key_name.empty()) arguments.push_back("--key-file=" + get_path(key_name));
    return std::make_unique<RunningProgram>(arguments);
  }

  ProgramResult run_command(const Arguments& arguments) const {
    return start_command(arguments, "key")->wait_for_exit();
  }

  // Runs each command that changes a cluster, with no key and with another key.
  void expect_refusals(const std::string& no_key_cause, const std::string& other_key_cause) const {
    const std::string capture_path = write_capture("input.pcap", {{0s, packet}});
    std::vector<std::pair<std::unique_ptr<RunningProgram>, std::string>> programs;
    const std::string config_path = write_config("new.toml", 7);
    for (const std::string key_name : {"", "other-key"}) {
      for (Arguments arguments :
           std::vector<Arguments>{{"block", "192.0.2.1"},
                                  {"scale", "scan_detector", "1"},
                                  {"drain", "scan_detector:0"},
                                  {"reload", "--config", config_path},
                                  {"replay", "--no-record", "--input", capture_path, "--output-dir",
                                   get_path("out" + key_name)}}) {
        arguments.emplace_back("--timeout=2s");
        programs.emplace_back(start_command(arguments, key_name),
                              key_name.empty() ? no_key_cause : other_key_cause);
      }
    }
    for (const auto& [program, cause] : programs) {
      const ProgramResult result = program->wait_for_exit();
      EXPECT_THAT(result.exit_status, testing::AnyOf(1, 2));
      EXPECT_THAT(result.standard_output + result.standard_error, testing::ContainsRegex(cause));
    }
  }

  Json get_status() const { return Json::parse(run_command({"status", "--json"}).standard_output); }

  // The partition's next record follows all that reached it before, so its sequence counts them.
  std::uint64_t send_packet(SocketTransport& transport, ClusterClient& client) const {
    std::optional<std::uint64_t> sequence;
    client.get_edge().set_outcome_handler(
        [&](std::uint32_t, const Outcome& outcome) { sequence = outcome.sequence; });
    client.get_edge().submit_record(0, {RecordKind::kOutboundPacket, {}, packet});
    client.get_edge().flush();
    EXPECT_TRUE(wait_until([&] {
      transport.run_once(client, 1ms);
      return sequence.has_value();
    }));
    return sequence.value_or(0);
  }

  ClusterAccess get_access() const {
    set_process_keys(read_key_file(get_path("key")));
    return find_cluster(etcd).access;
  }

  EtcdEndpoints etcd;
  PacketBytes packet =
      build_packet({make_endpoint("100.64.0.7", 4000), make_endpoint("192.0.2.1", 53)});
};

TEST_F(KeyedClusterTest, CommandsWithoutTheKeyFailAndChangeNothing) {
  const Json initial_status = get_status();
  expect_refusals("the cluster needs its key", "the cluster has a different key");
  // Without the fingerprint the commands reach the nodes, which must refuse them too.
  EtcdClient(etcd).commit_transaction({.deleted_prefixes = {kFingerprintKey}});
  const std::string no_answer = "does not answer|timed out|did not finish";
  expect_refusals(no_answer, no_answer);

  const Json status = get_status();
  EXPECT_EQ(status["config_version"], initial_status["config_version"]);
  EXPECT_EQ(get_functions_without_load(status), get_functions_without_load(initial_status));
  for (const Json& node : status["nodes"]) EXPECT_EQ(node["state"], "in_use") << node;
  const ClusterAccess access = get_access();
  SocketTransport transport(kAnyLoopbackPort);
  ClusterClient client(transport, access);
  EXPECT_EQ(send_packet(transport, client), 0);
  EXPECT_EQ(run_command({"block", "192.0.2.1"}).exit_status, 0);
  EXPECT_EQ(send_packet(transport, client), 2);
}

TEST_F(KeyedClusterTest, ReplayedFramesChangeNothing) {
  const ClusterAccess access = get_access();
  SocketTransport transport(kAnyLoopbackPort);
  RecordingTransport recorder(transport);
  ClusterClient client(recorder, access);
  EXPECT_EQ(send_packet(transport, client), 0);
  // The same socket gives the same bytes, addresses and valid tags as the first time.
  recorder.replay_datagrams(transport);
  EXPECT_EQ(send_packet(transport, client), 1);

  // A new leader must recognize them too.
  Json leader;
  ASSERT_TRUE(wait_until([&] {
    leader = get_status()["partitions"][0]["leader"];
    return !leader.is_null();  // It is null during an election.
  }));
  for (const Json& process : Json::parse(read_file(get_path("cluster/processes.json")))) {
    if (process["name"] == leader) kill(process["pid"].get<pid_t>(), SIGKILL);
  }
  EXPECT_EQ(send_packet(transport, client), 2);
  recorder.replay_datagrams(transport);
  EXPECT_EQ(send_packet(transport, client), 3);
}

}  // namespace
}  // namespace chainkeeper
