#include "instance/segment_loader.h"

#include <atomic>
#include <thread>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(SegmentLoaderTest, ReloadsAndEvictsInDemotedThreads) {
  static thread_local bool is_demoted = false;
  std::atomic<std::size_t> demoted_load_count = 0;
  std::atomic<std::size_t> demoted_destruction_count = 0;
  const auto load = [&](ConfigReader& /*config*/, const AddressPlan& /*plan*/) -> FunctionFactory {
    demoted_load_count += is_demoted ? 1 : 0;
    const std::shared_ptr<void> rules(
        nullptr, [&](void*) { demoted_destruction_count += is_demoted ? 1 : 0; });
    return [rules](TableSetup&, std::uint32_t) { return std::unique_ptr<Function>(); };
  };
  const FunctionRegistry registry{{.name = "filter", .load = load}};
  {
    SegmentLoader loader(registry, /*loads_in_background=*/true, [] { is_demoted = true; });
    ConfigBundle bundle{.path = "chain.toml", .text = R"(
        network.subscriber_prefixes = ["100.64.0.0/10"]
        function = [{type = "filter"}])"};
    for (std::size_t count = 0; count <= kMaxLoadedVersionCount; ++count) {
      bundle.text += '\n';
      const ConfigVersion version = compute_config_version(bundle);
      loader.start_load({.segment = "filter",
                         .function_names = {"filter"},
                         .version = version,
                         .bundle = pack_bundle(bundle)});
      while (!loader.poll([](ConfigVersion) { return false; })) std::this_thread::yield();
      ASSERT_TRUE(loader.is_loaded(version));
    }
  }

  EXPECT_FALSE(is_demoted);
  EXPECT_EQ(demoted_load_count, kMaxLoadedVersionCount);  // All but the first.
  EXPECT_EQ(demoted_destruction_count, 1);
}

// The segment "all" has "first" and "second" in the bundle, and "first" and "moved" in the layout.
class SegmentVersionTest : public testing::Test {
 protected:
  ConfigVersion load_next_version(std::vector<ConfigVersion> needed_versions = {}) {
    bundle_.text += '\n';
    const ConfigVersion version = compute_config_version(bundle_);
    loader.start_load({.segment = "all",
                       .function_names = {"first", "moved"},
                       .version = version,
                       .bundle = pack_bundle(bundle_),
                       .needed_versions = std::move(needed_versions)});
    EXPECT_TRUE(loader.poll([&](ConfigVersion other) { return other == used_version; }));
    return version;
  }

  bool throws_in_load = false;
  ConfigVersion used_version{};
  const FunctionRegistry registry{
      {.name = "filter", .load = [this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
         if (throws_in_load) throw std::out_of_range("no rule");
         return [](TableSetup&, std::uint32_t) { return std::unique_ptr<Function>(); };
       }}};
  SegmentLoader loader{registry, /*loads_in_background=*/false, nullptr};

 private:
  ConfigBundle bundle_{.path = "chain.toml", .text = R"(
      network.subscriber_prefixes = ["100.64.0.0/10"]
      function = [{type = "filter", name = "first", segment = "all"},
                  {type = "filter", name = "second", segment = "all"},
                  {type = "filter", name = "moved"}, {type = "filter", name = "other"}])"};
};

TEST_F(SegmentVersionTest, EvictsNeitherAUsedNorANeededVersion) {
  used_version = load_next_version();
  const ConfigVersion needed_version = load_next_version();
  const ConfigVersion unused_version = load_next_version();
  for (std::size_t count = 0; count < kMaxLoadedVersionCount; ++count) {
    EXPECT_TRUE(loader.is_loaded(load_next_version({needed_version})));
  }
  EXPECT_TRUE(loader.is_loaded(used_version));
  EXPECT_TRUE(loader.is_loaded(needed_version));
  EXPECT_FALSE(loader.is_loaded(unused_version));
}

TEST_F(SegmentVersionTest, LoadsTheFunctionsOfTheSegmentInTheBundleAndInTheLayout) {
  const ConfigVersion version = load_next_version();
  EXPECT_NE(loader.find_factory(version, "first"), nullptr);
  EXPECT_NE(loader.find_factory(version, "second"), nullptr);
  EXPECT_NE(loader.find_factory(version, "moved"), nullptr);
  EXPECT_EQ(loader.find_factory(version, "other"), nullptr);
}

TEST_F(SegmentVersionTest, ReportsAnyExceptionOfALoadAsItsError) {
  throws_in_load = true;
  const ConfigVersion version = load_next_version();
  NodeReport report;
  loader.fill_report(report);
  EXPECT_EQ(report.load_errors[version], "no rule");
}

}  // namespace
}  // namespace chainkeeper
