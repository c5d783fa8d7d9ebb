// These tests run a real etcd.
#include <gmock/gmock.h>
#include <httplib.h>

#include <random>

#include <nlohmann/json.hpp>

#include "cluster/support/program.h"
#include "control/cluster_lookup.h"
#include "control/controller_client.h"
#include "control/controller_watcher.h"
#include "control/etcd_schema.h"
#include "control/etcd_storage.h"
#include "launcher/local_etcd.h"

namespace chainkeeper {
namespace {

// An EtcdStorage, with the events that its controller would get.
struct Contender {
  explicit Contender(const EtcdEndpoints& endpoints)
      : storage(endpoints, transport,
                {[this](std::optional<ClusterSpec> spec) {
                   ++election_count;
                   stored = std::move(spec);
                 },
                 [this] { ++deposition_count; }, [this] { ++save_count; }}) {}

  bool wait_for_count(const int& counter, int expected, Duration timeout = 60s) {
    MessageReceiver receiver([](const NodeId&, ByteView) {});
    return wait_until(
        [&] {
          transport.run_once(receiver, 1ms);
          return counter == expected;
        },
        timeout);
  }

  // A slow write can outlast the lease. The next election then cancels the save, which the caller
  // of a ControllerStorage must repeat.
  bool save_and_wait(const ClusterSpec& spec) {
    MessageReceiver receiver([](const NodeId&, ByteView) {});
    const int expected_count = save_count + 1;
    int saving_election = 0;
    return wait_until([&] {
      if (std::exchange(saving_election, election_count) != election_count) storage.save_spec(spec);
      transport.run_once(receiver, 1ms);
      return save_count == expected_count;
    });
  }

  int election_count = 0;
  int deposition_count = 0;
  int save_count = 0;
  std::optional<ClusterSpec> stored;
  SocketTransport transport{kAnyLoopbackPort};
  EtcdStorage storage;
};

ClusterSpec make_spec(std::uint64_t revision, const ConfigBundle& bundle) {
  const ConfigVersion version = compute_config_version(bundle);
  const Chain chain{{{"f", "f"}}, {{"f", 0, 1}}};
  return {.revision = revision,
          .layout = {.cluster_id = 1,
                     .partition_count = 1,
                     .functions = chain.functions,
                     .segments = chain.segments},
          .replica_count = 1,
          .segments = {{}},
          .config = {.version = version, .chain = chain},
          .bundles = {{version, pack_bundle(bundle)}}};
}

class EtcdTest : public testing::Test {
 protected:
  void SetUp() override { start_etcd("first"); }

  void start_etcd(const std::string& data_directory) {
    pid = group.start_process(etcd.make_process_spec(directory.get_path() / data_directory)).pid;
    ASSERT_TRUE(wait_until([&] {
      try {
        return client.commit_transaction({.puts = {{"/probe", "up"}}});
      } catch (const EtcdError&) {
        return false;
      }
    }));
  }

  void stop_etcd() {
    group.kill_process(pid);
    group.wait_for_exit(pid);
  }

  TemporaryDirectory directory;
  LocalEtcd etcd;
  ProcessGroup group{directory.get_path(), {}};
  pid_t pid = 0;
  EtcdEndpoints endpoints{etcd.get_address()};
  EtcdClient client{endpoints};
};

TEST_F(EtcdTest, EachGuardCanFailAndCanHold) {
  const std::string binary("a\0\xff", 3);
  EXPECT_FALSE(client.commit_transaction({.expected_values = {{"/key", ""}}}));
  const EtcdTransaction create{.expected_mod_revisions = {{"/key", 0}}, .puts = {{"/key", binary}}};
  EXPECT_TRUE(client.commit_transaction(create));
  EXPECT_FALSE(client.commit_transaction(create));

  const EtcdEntry entry = client.read_key("/key");
  EXPECT_EQ(entry.value, binary);
  const auto remove = [&](const std::string& value, std::int64_t revision) {
    client.commit_transaction({{{"/key", value}}, {{"/key", revision}}, {}, {"/k"}});
    return !client.read_key("/key").value;
  };
  EXPECT_FALSE(remove("other", entry.mod_revision));
  EXPECT_FALSE(remove(binary, entry.mod_revision - 1));
  EXPECT_TRUE(remove(binary, entry.mod_revision));
  EXPECT_TRUE(client.read_key("/probe").value);
}

TEST_F(EtcdTest, ReportsARevokedLeaseAnOversizedValueAndADeadEndpoint) {
  const std::int64_t lease = client.grant_lease(60s);
  EXPECT_TRUE(client.renew_lease(lease));
  client.revoke_lease(lease);
  EXPECT_FALSE(client.renew_lease(lease));
  // A starved etcd needs longer than EtcdClient::kRequestTimeout to parse the request.
  std::string refusal;
  wait_until([&] {
    refusal.clear();
    try {
      client.commit_transaction({.puts = {{"/key", std::string(1'700'000, 'x')}}});
    } catch (const EtcdError& error) {
      refusal = error.what();
    }
    return refusal.find("no reply; it is overloaded") == std::string::npos;
  });
  EXPECT_THAT(refusal, testing::HasSubstr("request is too large"));

  const LocalEtcd never_started;
  EtcdClient rotating({never_started.get_address(), etcd.get_address()});
  EXPECT_THROW(rotating.read_key("/probe"), EtcdError);
  EXPECT_EQ(rotating.read_key("/probe").value, "up");
}

TEST_F(EtcdTest, OneContenderIsElectedAndItsSuccessorReadsABundleAboveTheReplyLimit) {
  ConfigBundle bundle{"chain.toml", "text"};
  std::mt19937 random(1);
  std::generate_n(std::back_inserter(bundle.files["rules"]), 5'500'000, random);
  Contender first(endpoints);
  ASSERT_TRUE(first.wait_for_count(first.election_count, 1));
  ASSERT_TRUE(first.save_and_wait(make_spec(1, {"chain.toml", "replaced"})));
  // This write precedes `second`, which could rightly win if the lease expired during it.
  ASSERT_TRUE(first.save_and_wait(make_spec(2, bundle)));
  const httplib::Result response =
      httplib::Client("127.0.0.1", etcd.get_address().port).Get("/metrics");
  ASSERT_TRUE(response);
  const std::string& metrics = response->body;
  const std::string renewals = "\netcd_debugging_lease_renewed_total ";
  EXPECT_GE(std::stoi(metrics.substr(metrics.find(renewals)).substr(renewals.size())), 42)
      << "one for each part";
  Contender second(endpoints);
  second.storage.save_spec(make_spec(9, {}));
  ASSERT_TRUE(first.save_and_wait(make_spec(3, bundle)));
  EXPECT_FALSE(second.wait_for_count(second.election_count, 1, 300ms));

  first.storage.resign();
  ASSERT_TRUE(second.wait_for_count(second.election_count, 1));
  EXPECT_EQ(second.save_count, 0);
  EXPECT_TRUE(encode_spec(second.stored.value()) == encode_spec(make_spec(3, bundle)));
  EXPECT_TRUE(fetch_config_bundle(endpoints, second.stored->config.version).files == bundle.files);
  EXPECT_EQ(client.list_keys(std::string(kBundlePrefix)).size(), 42);
}

TEST_F(EtcdTest, ContenderWithABlockedEventLoopLosesTheElection) {
  Contender blocked(endpoints);
  ASSERT_TRUE(blocked.wait_for_count(blocked.election_count, 1));
  Contender standby(endpoints);
  ASSERT_TRUE(standby.wait_for_count(standby.election_count, 1));
  EXPECT_TRUE(blocked.wait_for_count(blocked.deposition_count, 1));
}

TEST_F(EtcdTest, ContenderReplacesOnlyTheHolderWhoseAddressItHas) {
  const SocketTransport other{kAnyLoopbackPort};
  const auto set_holder = [&](const SocketAddress& address) {
    const NodeId holder{.incarnation = 1, .address = address};
    ASSERT_TRUE(client.commit_transaction({.puts = {{kControllerKey, encode_etcd_value(holder)}}}));
  };
  set_holder(other.get_id().address);
  Contender contender(endpoints);
  EXPECT_FALSE(contender.wait_for_count(contender.election_count, 1, 600ms));

  set_holder(contender.transport.get_id().address);  // Without a lease, the key never expires.

  EXPECT_TRUE(contender.wait_for_count(contender.election_count, 1));
}

TEST_F(EtcdTest, ControllerClientAsksEveryEndpointBeforeItGivesUp) {
  const LocalEtcd dead;
  ControllerClient controller({dead.get_address(), etcd.get_address()}, /*timeout=*/0s);
  EXPECT_THAT([&] { controller.fetch_status(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("no controller")));
}

TEST_F(EtcdTest, StoresTheLargestSpecThatTheControllerAccepts) {
  ClusterSpec spec = make_spec(1, {});
  spec.reload_error.resize(1'499'500);
  EXPECT_NO_THROW(check_spec_size(spec));
  Contender contender(endpoints);
  ASSERT_TRUE(contender.wait_for_count(contender.election_count, 1));
  EXPECT_TRUE(contender.save_and_wait(spec));
  spec.config.plan.subscriber_prefixes = std::vector<Prefix>(100);
  EXPECT_THROW(check_spec_size(spec), InputError);
}

TEST_F(EtcdTest, ElectedControllerOutlastsAFullQuotaAndThenSaves) {
  Contender contender(endpoints);
  ASSERT_TRUE(contender.wait_for_count(contender.election_count, 1));
  httplib::Client connection("127.0.0.1", etcd.get_address().port);
  const auto set_alarm = [&](const char* action) {
    const Json request{{"action", action}, {"alarm", "NOSPACE"}, {"memberID", "1"}};
    ASSERT_EQ(connection.Post("/v3/maintenance/alarm", request.dump(), "application/json")->status,
              200);
  };
  set_alarm("ACTIVATE");
  EXPECT_THAT(
      [&] {
        client.commit_transaction({.puts = {{"/key", "value"}}});
      },
      testing::ThrowsMessage<EtcdError>(testing::HasSubstr("database space exceeded")));
  contender.storage.save_spec(make_spec(1, {}));
  // Longer than the lease.
  EXPECT_FALSE(contender.wait_for_count(contender.save_count, 1, 2500ms));
  set_alarm("DEACTIVATE");
  EXPECT_TRUE(contender.wait_for_count(contender.save_count, 1));
  EXPECT_EQ(contender.election_count, 1);
}

TEST_F(EtcdTest, FencedWriteFailsOnceAnotherControllerHoldsTheKey) {
  Contender deposed(endpoints);
  ASSERT_TRUE(deposed.wait_for_count(deposed.election_count, 1));
  const NodeId& id = deposed.transport.get_id();
  EXPECT_NO_THROW(commit_fenced(client, id, {.puts = {{"/key", "before"}}}));

  client.commit_transaction({.puts = {{kControllerKey, encode_etcd_value(NodeId{5})}}});
  EXPECT_THROW(commit_fenced(client, id, {.puts = {{"/key", "after"}}}), EtcdError);
  EXPECT_EQ(client.read_key("/key").value, "before");
  deposed.storage.save_spec(make_spec(1, {}));
  ASSERT_TRUE(deposed.wait_for_count(deposed.deposition_count, 1));
  EXPECT_FALSE(client.read_key(kSpecKey).value);
}

TEST_F(EtcdTest, ElectedControllerOutlastsEtcdAndLearnsThatItsDiskIsEmpty) {
  Contender contender(endpoints);
  ASSERT_TRUE(contender.wait_for_count(contender.election_count, 1));
  contender.storage.save_spec(make_spec(1, {}));
  ASSERT_TRUE(contender.wait_for_count(contender.save_count, 1));
  stop_etcd();
  start_etcd("empty");

  ASSERT_TRUE(contender.wait_for_count(contender.election_count, 2));
  EXPECT_FALSE(contender.stored);
  EXPECT_EQ(contender.deposition_count, 0);
}

TEST_F(EtcdTest, OneWatchDeliversEveryValueAndNoDeletion) {
  const std::int64_t revision = client.read_key("/key").store_revision;
  client.commit_transaction({.puts = {{"/key", "first"}}});
  std::vector<std::string> values;
  EtcdClient(endpoints).watch_key("/key", revision, /*idle_timeout=*/2s, [&](const auto& entry) {
    values.push_back(entry.value.value_or("absent"));
    if (values.size() > 1) return;
    client.commit_transaction({.deleted_prefixes = {"/key"}});
    client.commit_transaction({.puts = {{"/key", "second"}}});
  });
  EXPECT_THAT(values, testing::ElementsAre("first", "second"));

  stop_etcd();
  EXPECT_THROW(client.watch_key("/key", revision, 2s, [](const auto&) {}), EtcdError);
}

TEST_F(EtcdTest, RequestAfterABrokenWatchGoesToTheNextEndpoint) {
  const LocalEtcd other;
  group.start_process(other.make_process_spec(directory.get_path() / "other"));
  EtcdClient other_client({other.get_address()});
  ASSERT_TRUE(wait_until([&] {
    try {
      return other_client.commit_transaction({.puts = {{"/probe", "other"}}});
    } catch (const EtcdError&) {
      return false;
    }
  }));
  EtcdClient watcher({etcd.get_address(), other.get_address()});
  watcher.watch_key("/probe", /*store_revision=*/1, 60s, [&](const auto&) { stop_etcd(); });
  EXPECT_EQ(watcher.read_key("/probe").value, "other");
}

TEST_F(EtcdTest, WatcherFollowsElectionsAcrossARestartOfEtcd) {
  std::atomic<std::uint64_t> incarnation = 0;
  const ControllerWatcher watcher(endpoints,
                                  [&](const NodeId& id) { incarnation = id.incarnation; });
  for (const std::uint64_t expected : {1, 2, 3}) {
    if (expected == 3) {
      stop_etcd();
      start_etcd("empty");
    }
    client.commit_transaction({.puts = {{kControllerKey, encode_etcd_value(NodeId{expected})}}});
    // Below the timeout of an idle watch, after which the key is read anyway.
    EXPECT_TRUE(wait_until([&] { return incarnation == expected; }, 8s));
  }
}

}  // namespace
}  // namespace chainkeeper
