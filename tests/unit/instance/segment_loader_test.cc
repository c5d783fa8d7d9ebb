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
      while (!loader.poll()) std::this_thread::yield();
      ASSERT_TRUE(loader.is_loaded(version));
    }
  }

  EXPECT_FALSE(is_demoted);
  EXPECT_EQ(demoted_load_count, kMaxLoadedVersionCount);  // All but the first.
  EXPECT_EQ(demoted_destruction_count, 1);
}

}  // namespace
}  // namespace chainkeeper
