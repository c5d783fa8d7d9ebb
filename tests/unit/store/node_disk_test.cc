#include "store/durable/node_disk.h"

#include <gmock/gmock.h>

#include "disk/data_directory.h"

namespace chainkeeper {
namespace {

// Completes its requests only in finish_requests, and without writing them.
class ManualDisk final : public disk::Disk {
 public:
  ~ManualDisk() override { std::filesystem::remove_all(path); }

  disk::FileSystem& get_files() override { return *files_; }
  void submit_request(disk::WriteRequest request) override {
    file_names.push_back(request.file_name);
  }
  std::vector<disk::WriteResult> take_results() override { return std::exchange(results_, {}); }

  void finish_requests() { results_.resize(std::exchange(file_names, {}).size()); }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / std::to_string(generate_random_id());
  std::vector<std::string> file_names;  // Of the unfinished requests.

 private:
  std::unique_ptr<disk::DataDirectory> files_ = disk::DataDirectory::try_lock(path);
  std::vector<disk::WriteResult> results_;
};

TEST(NodeDiskTest, CountsAsFailedUntilItHasRegisteredItsHolder) {
  ManualDisk manual_disk;
  std::filesystem::create_directory(manual_disk.path / "partial");
  NodeDisk node_disk(&manual_disk, NodeId{1});
  EXPECT_TRUE(node_disk.make_report().condition.has_failed);

  node_disk.poll({}, [](const GroupId&) {});
  EXPECT_THAT(manual_disk.file_names, testing::ElementsAre("holders"));
  manual_disk.finish_requests();
  node_disk.poll({}, [](const GroupId&) {});
  EXPECT_TRUE(node_disk.make_report().condition.is_working());
}

TEST(NodeDiskTest, BlockLevelCopyProvesNoEndOfARunningHolder) {
  for (const bool is_original_running : {false, true}) {
    const NodeId original_id{generate_random_id()};
    auto original = std::make_unique<ManualDisk>();
    EXPECT_TRUE(NodeDisk(original.get(), original_id).make_report().condition.is_working());
    // Such a copy has the directory ID that its file `holders` names.
    ManualDisk copy;
    auto holders = decode_from_bytes<disk::StoredHolders>(
        disk::read_frames(original->get_files().read_file("holders")).at(0));
    holders.directory_id = copy.get_files().get_directory_id();
    const disk::WriteRequest request{
        "holders", disk::WriteKind::kReplace, {encode_to_bytes(holders)}};
    disk::FrameWriter(copy.get_files()).execute_requests({&request, 1});
    if (!is_original_running) original.reset();

    EXPECT_EQ(NodeDisk(&copy, NodeId{generate_random_id()}).has_predecessor(original_id),
              !is_original_running);
  }
}

TEST(NodeDiskTest, OnlyPendingAppendsStopFurtherAppends) {
  ManualDisk manual_disk;
  NodeDisk node_disk(&manual_disk, NodeId{1});
  const GroupId group = GroupId::for_partition(0);
  const std::vector<std::uint8_t> rows(std::size_t{128} << 20U);
  const disk::Update large_update{.tables = {{.rows = SharedBytes::copy_from(rows)}}};

  node_disk.write_image(group, disk::WriteKind::kReplace, {}, large_update);
  EXPECT_TRUE(node_disk.can_append(group));
  EXPECT_FALSE(node_disk.can_replace(group));

  node_disk.write_image(group, disk::WriteKind::kAppend, {}, large_update);
  EXPECT_FALSE(node_disk.can_append(group));

  manual_disk.finish_requests();
  node_disk.poll({}, [](const GroupId&) {});
  EXPECT_TRUE(node_disk.can_append(group));
  EXPECT_TRUE(node_disk.can_replace(group));
}

}  // namespace
}  // namespace chainkeeper
