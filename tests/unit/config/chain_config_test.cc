#include "config/chain_config.h"

#include <unistd.h>
#include <zlib.h>

#include <fstream>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/monotonic_time.h"
#include "config/partition_count.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kNetwork = "[network]\nsubscriber_prefixes = [\"100.64.0.0/10\"]\n";
const std::string kFilter = kNetwork + "[[function]]\ntype = \"filter\"\n";
const std::string kTranslator = "[[function]]\ntype = \"translator\"\n";

std::string make_pool_config(const std::string& prefixes) {
  return kNetwork + kTranslator + "public_prefixes = [" + prefixes + "]\n";
}

class ChainConfigTest : public testing::Test {
 protected:
  ChainConfigTest() { std::filesystem::create_directories(directory_); }
  ~ChainConfigTest() override { std::filesystem::remove_all(directory_); }

  LoadedChain load_text(const std::string& text) {
    return load_chain({"chain.toml", text}, registry_);
  }

  std::filesystem::path write_file(const std::string& name, const std::string& content) {
    std::ofstream(directory_ / name, std::ios::binary) << content;
    return directory_ / name;
  }

  std::filesystem::path write_gzip_file(const std::string& name, const std::string& content) {
    gzFile file = gzopen((directory_ / name).c_str(), "wb");
    gzwrite(file, content.data(), content.size());
    gzclose(file);
    return directory_ / name;
  }

  FunctionFactory load_filter(ConfigReader& config) {
    timeout_ = config.get_duration("timeout", 3s);
    if (timeout_ < 1s) config.warn("timeout", "is short");
    files_ = config.get_files("rules");
    config.record_item_count("rules", files_.size());
    config.get_choice("mode", {"block", "alert"});
    config.get_number("ratio", 0.5, 0, 1);
    for (ConfigReader* plan : config.get_tables("plan")) plan->get_byte_count("burst", 0);
    return {};
  }

  const std::filesystem::path directory_ =
      testing::TempDir() + "chain_config_test_" + std::to_string(getpid());
  Duration timeout_{};
  std::vector<ConfigFile> files_;
  const FunctionRegistry registry_{
      {.name = "translator",
       .owns_public_prefixes = true,
       .load = [](ConfigReader&, const AddressPlan&) { return FunctionFactory(); }},
      {.name = "filter",
       .load = [this](ConfigReader& config, const AddressPlan&) { return load_filter(config); },
       .create_shared_state = [](SharedSetup&) { return nullptr; }}};
};

std::string make_filters(const std::vector<std::string>& keys) {
  std::string text = kNetwork;
  for (char name = 'a'; const std::string& function_keys : keys) {
    text += "[[function]]\ntype = 'filter'\nname = '" + std::string(1, name++) + "'\n";
    text += function_keys + "\n";
  }
  return text;
}

TEST_F(ChainConfigTest, JoinsConsecutiveFunctionsOfOneSegment) {
  using testing::_;
  const ChainConfig config =
      load_text(make_filters({"", "segment = 's'", "segment = 's'\ninstances = 5",
                              "segment = 's'\ninstances = 5\nmax_instances = 7", "segment = 'e'"}))
          .config;
  EXPECT_THAT(config.segments,
              ElementsAre(testing::FieldsAre("a", 0, 1, 2, _),
                          testing::FieldsAre("s", 1, 4, 5, testing::FieldsAre(5, 7, _, _, _)),
                          testing::FieldsAre("e", 4, 5, 2, _)));
  for (const char* name : {"s", "b", "d"}) {
    EXPECT_EQ(find_segment(config.segments, config.functions, name), 1) << name;
  }
  EXPECT_EQ(find_segment(config.segments, config.functions, "f"), std::nullopt);
}

TEST_F(ChainConfigTest, RefusesAmbiguousSegments) {
  const auto expect_refusal = [&](const std::vector<std::string>& keys, const std::string& cause) {
    EXPECT_THAT([&] { load_text(make_filters(keys)); },
                ThrowsMessage<InputError>(HasSubstr(cause)));
  };
  expect_refusal({"segment = 's'", "", "segment = 's'"}, "are not consecutive");
  expect_refusal({"", "segment = 'a'"}, "names a function outside this segment");
  expect_refusal({"segment = 'b'", ""}, "names a function outside this segment");
  expect_refusal({"segment = 'store'"}, "is reserved");
  expect_refusal({"segment = 's'\ninstances = 2", "segment = 's'\ninstances = 3"}, "differs");
  EXPECT_THAT(
      [&] {
        check_reload(load_text(make_filters({"", ""})).config,
                     load_text(make_filters({"segment = 'a'", "segment = 'a'"})).config);
      },
      ThrowsMessage<InputError>(HasSubstr("the segment of function")));
}

TEST_F(ChainConfigTest, AppliesDefaultsAndReportsWarnings) {
  const LoadedChain chain =
      load_text(make_pool_config("\"198.18.0.0/28\"") +
                "[[function]]\ntype = \"filter\"\nname = \"f2\"\ntimeout = \"150ms\"\nratio = 1\n"
                "[cluster]\nreplicas = 5\n");
  EXPECT_EQ(chain.config.plan.partition_count, 16);
  EXPECT_EQ(chain.config.cluster.store_node_count, 5);
  EXPECT_THAT(chain.config.plan.public_prefixes, ElementsAre(*parse_prefix("198.18.0.0/28")));
  EXPECT_THAT(chain.config.functions,
              ElementsAre(testing::FieldsAre("translator", "translator", 0, false, 0),
                          testing::FieldsAre("f2", "filter", 1, false, 1)));
  EXPECT_EQ(timeout_, 150ms);
  EXPECT_THAT(chain.warnings, ElementsAre("chain.toml:9: function[1].timeout: is short"));
}

TEST_F(ChainConfigTest, WarnsAboutAPrefixWithHostBits) {
  const std::string text = R"(network.subscriber_prefixes = ["100.64.0.0/1", "192.0.2.1", "::/0"]
      function = [{type = "filter"}])";
  EXPECT_THAT(load_chain({"chain.toml", text}, registry_).warnings,
              testing::Contains(testing::HasSubstr("has host bits")).Times(1));
}

TEST_F(ChainConfigTest, NamesFileLineKeyAndCauseOfEachError) {
  std::string deep_key;
  for (int index = 0; index < 100000; ++index) deep_key += "a.";
  const std::vector<std::pair<std::string, std::string>> cases{
      {kFilter + "timeuot = \"1s\"",
       "chain.toml:5: function[0].timeuot: unknown key; did you mean \"timeout\"?"},
      {kFilter + "[[function.plan]]\nxyz = 1",
       ":6: function[0].plan[0].xyz: unknown key; the keys"},
      {kFilter + "[clutser]", "did you mean \"cluster\"?"},
      {"", "chain.toml: network: is required"},
      {"[network]\nsubscriber_prefix = []", "line 2 has the similar key \"subscriber_prefix\""},
      {"[network]\nsubscriber_prefixes = \"10.0.0.0/8\"", "is a string, expected an array"},
      {"[network]\nsubscriber_prefixes = [1]", "is an array with an integer"},
      {"[network]\nsubscriber_prefixes = [\"10/8\"]", "\"10/8\" is not an IP prefix"},
      {kNetwork, "has 0 [[function]] tables, expected 1 to 16"},
      {kNetwork + "[function]", "function: is a table, expected [[function]] tables"},
      {kNetwork + "[[function]]", ":3: function[0].type: is required"},
      {kNetwork + "[[function]]\ntype = \"x\"", "the known types are translator, filter"},
      {kFilter + "timeout = 5", "is an integer, expected a string such as \"30s\""},
      {kFilter + "timeout = \"5\"", ":5: function[0].timeout: \"5\" is not a duration"},
      {kFilter + "ratio = nan", "is nan, expected 0 to 1"},
      {kFilter + "mode = \"x\"", R"(is "x", expected one of "block", "alert")"},
      {kFilter + "[[function.plan]]\nburst = -1", "burst: is -1, expected 0 to"},
      {kFilter + "instances = 0", "instances: is 0, expected 1 to 4096"},
      {kFilter + "name = \"store\"", "\"store\" is reserved"},
      {kFilter + "name = \"a:b\"", "expected 1 to 40 letters"},
      {kFilter + "[[function]]\ntype = \"filter\"", "an earlier function is named \"filter\""},
      {kFilter + kTranslator, "\"translator\" must be the first function"},
      {kFilter + "[cluster]\nreplicas = 2", "expected 1, 3 or 5"},
      {kFilter + "[cluster]\nhosts = 2", "cluster.hosts: is 2, expected at least replicas (3)"},
      {kFilter + "type = \"filter\"", "chain.toml:5: invalid TOML"},
      {deep_key + "a = 1", "chain.toml:1: invalid TOML"},
      {kNetwork + kTranslator, "public_prefixes: is required"},
      {make_pool_config("\"198.18.0.0/29\""), "has 8 addresses, expected at least one for each"},
      {make_pool_config("\"2001:db8::/32\""), "is not an IPv4 prefix"},
      {make_pool_config("\"100.0.0.0/8\""), "overlaps the subscriber prefix 100.64.0.0/10"},
      {make_pool_config(R"("198.18.0.0/16", "198.18.5.0/24")"), "overlaps the public prefix"},
      {make_pool_config("\"198.18.0.0/24\"") + "shards = 2", "shards: unknown key"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_text(test_case.first); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST_F(ChainConfigTest, BundlesRelativeAndGzipFilesWithoutByteOrderMarks) {
  write_gzip_file("a.rules.gz", "\xef\xbb\xbfrule 1\r\n");
  write_file("empty.rules", "");
  const auto path =
      write_file("chain.toml",
                 "\xef\xbb\xbf[network]\r\nsubscriber_prefixes = [\"::/0\"]\r\n[[function]]\r\n"
                 "type = \"filter\"\r\nrules = [\"a.rules.gz\", \"empty.rules\"]\r\n");
  LoadedChain chain = load_chain_file(path, registry_);
  std::filesystem::remove_all(directory_);

  files_.clear();
  load_function(chain.bundle, registry_, 0);
  EXPECT_THAT(files_, ElementsAre(testing::FieldsAre("a.rules.gz", "rule 1\r\n"),
                                  testing::FieldsAre("empty.rules", "")));
  EXPECT_EQ(load_chain(chain.bundle, registry_).version, chain.version);
  chain.bundle.files["empty.rules"] = "#";
  EXPECT_NE(compute_config_version(chain.bundle), chain.version);
}

TEST_F(ChainConfigTest, ExpandsFilePatternsOnDiskAndInTheBundle) {
  std::filesystem::create_directories(directory_ / "[x]/feed/directory.rules");
  for (const std::string name : {"b.rules", "a.rules", ".hidden.rules", "c.txt", "[c].txt"}) {
    write_file("[x]/feed/" + name, name);
  }
  const auto load_patterns = [&](const std::string& patterns) {
    return load_chain_file(write_file("[x]/chain.toml", kFilter + "rules = " + patterns),
                           registry_);
  };
  EXPECT_THAT([&] { load_patterns("['*.rules']"); },
              ThrowsMessage<InputError>(HasSubstr("no file matches")));
  const LoadedChain chain = load_patterns("['feed/[c].txt', 'feed/*.rules', 'feed/a.rules']");
  std::filesystem::remove_all(directory_);

  files_.clear();
  load_function(chain.bundle, registry_, 0);
  EXPECT_THAT(files_, ElementsAre(testing::FieldsAre("feed/[c].txt", "[c].txt"),
                                  testing::FieldsAre("feed/a.rules", "a.rules"),
                                  testing::FieldsAre("feed/b.rules", "b.rules")));
}

TEST_F(ChainConfigTest, RefusesTheLossOfOverHalfOfTheItems) {
  const ConfigBundle current{
      "chain.toml", kFilter + "rules = ['*']", {{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}}};
  const auto check_next = [&](const std::string& patterns) {
    const ConfigBundle next{"chain.toml", kFilter + "rules = " + patterns, current.files};
    check_item_counts(current, load_chain(next, registry_), registry_);
  };
  check_next("['a', 'b']");
  EXPECT_THAT([&] { check_next("['a']"); },
              ThrowsMessage<InputError>(HasSubstr("function[0].rules: only 1 items load")));
}

TEST_F(ChainConfigTest, ComparesTheItemsOfTheSameFunctionAtAnyPosition) {
  const auto format_filter = [](const std::string& name, const std::string& pattern) {
    return "[[function]]\ntype = 'filter'\nname = '" + name + "'\nrules = ['" + pattern + "']\n";
  };
  const ConfigBundle current{
      "chain.toml", kNetwork + format_filter("main", "*"), {{"a", ""}, {"b", ""}, {"c", ""}}};
  const auto check_next = [&](const std::string& functions) {
    check_item_counts(current,
                      load_chain({"chain.toml", kNetwork + functions, current.files}, registry_),
                      registry_);
  };
  check_next(format_filter("added", "a") + format_filter("main", "*"));
  EXPECT_THAT([&] { check_next(format_filter("added", "*") + format_filter("main", "a")); },
              ThrowsMessage<InputError>(HasSubstr("function[1].rules: only 1 items load")));
  EXPECT_THROW(check_next(format_filter("renamed", "a")), InputError);
}

TEST_F(ChainConfigTest, ReadsEveryGzipMemberAndRefusesAppendedText) {
  const auto path = write_gzip_file("joined.gz", kFilter);
  std::ofstream(path, std::ios::app) << std::ifstream(write_gzip_file("b.gz", "# b\n")).rdbuf();
  EXPECT_EQ(load_chain_file(path, registry_).bundle.text, kFilter + "# b\n");
  std::ofstream(path, std::ios::app) << "# appended\n";
  EXPECT_THAT([&] { load_chain_file(path, registry_); },
              ThrowsMessage<InputError>(HasSubstr("other bytes follow it")));
}

TEST_F(ChainConfigTest, NamesTheCauseOfAnUnreadableFile) {
  const auto truncated_path = write_gzip_file("truncated.gz", kFilter);
  std::filesystem::resize_file(truncated_path, 30);
  const std::vector<std::pair<std::filesystem::path, std::string>> cases{
      {directory_ / "absent.toml", "absent.toml: No such file or directory"},
      {directory_, "Is a directory"},
      {truncated_path, "truncated or damaged"},
      {write_gzip_file("large.gz", std::string(5 << 20, ' ')), "exceeds the limit"},
      {write_file("utf16.toml", "\xff\xfe["), "UTF-16"},
      {write_file("chain.toml", kFilter + "rules = [\"absent\"]"),
       "chain.toml:5: function[0].rules: cannot read"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_chain_file(test_case.first, registry_); },
                ThrowsMessage<InputError>(HasSubstr(test_case.second)));
  }
}

TEST_F(ChainConfigTest, AllowsReloadToChangePublicPrefixesIfNoAddressMoves) {
  const auto check_change = [&](const std::string& text) {
    check_reload(load_text(make_pool_config("\"198.18.0.0/24\"")).config,
                 parse_chain_config({"next.toml", text}, registry_));
  };
  EXPECT_NO_THROW(check_change(make_pool_config(R"("198.18.0.0/24", "198.19.0.0/24")")));
  EXPECT_NO_THROW(check_change(make_pool_config(R"("198.19.0.0/24", "198.18.0.0/24")")));
  EXPECT_THAT([&] { check_change(make_pool_config(R"("198.19.0.0/31", "198.18.0.0/24")")); },
              ThrowsMessage<InputError>(HasSubstr(R"(`first_partitions."198.18.0.0/24" = 0`)")));
  EXPECT_THAT([&] { check_change(kFilter); },
              ThrowsMessage<InputError>(HasSubstr("198.18.0.0 of 198.18.0.0/24 is in use")));
  EXPECT_THAT([&] { check_change(kFilter + "[cluster]\npartitions = 8"); },
              ThrowsMessage<InputError>(HasSubstr("cluster.partitions cannot change")));
}

TEST_F(ChainConfigTest, AllowsReloadToAddAndRemoveFunctionsButNotToChangeThem) {
  const auto check_change = [&](std::string_view functions) {
    const auto parse = [&](std::string_view list) {
      const std::string text =
          fmt::format("network.subscriber_prefixes = ['10.0.0.0/8']\nfunction = [{}]", list);
      return parse_chain_config({"chain.toml", text}, registry_);
    };
    check_reload(parse("{type = 'filter', name = 'a'}, {type = 'filter', name = 'b'}"),
                 parse(functions));
  };
  EXPECT_NO_THROW(check_change("{type = 'filter', name = 'c'}, {type = 'filter', name = 'b'}"));
  EXPECT_THAT([&] { check_change("{type = 'filter', name = 'b'}, {type = 'filter', name = 'a'}"); },
              ThrowsMessage<InputError>(HasSubstr("a precedes b")));
  EXPECT_THAT([&] { check_change("{type = 'filter', name = 'b', shards = 2}"); },
              ThrowsMessage<InputError>(HasSubstr("the shard count of function b cannot change")));
}

TEST_F(ChainConfigTest, OmittedPartitionCountJoinsEachFormOfTheClusterTable) {
  for (const std::string cluster :
       {"", "# [cluster]\n", "cluster.replicas = 3\n", "cluster = {}\n",
        "\ncluster = { replicas = 3 }\n", " [ \"cluster\" ] # {\r\nreplicas = 3\r\n"}) {
    LoadedChain chain = load_text(cluster + kFilter);
    set_omitted_partition_count(chain, 84, registry_);
    EXPECT_EQ(load_text(chain.bundle.text).config.plan.partition_count, 84) << cluster;
  }
  LoadedChain chain = load_text(kFilter + "[cluster]");
  set_omitted_partition_count(chain, 84, registry_);
  set_omitted_partition_count(chain, 20, registry_);
  EXPECT_EQ(chain.config.cluster.partition_count, 84);
}

TEST_F(ChainConfigTest, ChosenPartitionCountGivesEachPartitionAPublicAddress) {
  const ChainConfig config = load_text(make_pool_config("\"198.51.100.0/26\"")).config;
  EXPECT_EQ(fit_partition_count(config, 6), 16);
  EXPECT_EQ(fit_partition_count(config, 40), 40);
  EXPECT_EQ(fit_partition_count(config, 84), 64);
  EXPECT_EQ(fit_partition_count(load_text(kFilter).config, 10'000), kMaxPartitionCount);
}

}  // namespace
}  // namespace chainkeeper
