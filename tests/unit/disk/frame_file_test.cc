#include "disk/frame_file.h"

#include <semaphore>

#include <gmock/gmock.h>

#include "base/byte_reader.h"
#include "base/node_id.h"
#include "disk/data_directory.h"
#include "disk/threaded_disk.h"

namespace chainkeeper::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

WriteRequest make_request(WriteKind kind, std::string_view text) {
  return {"file", kind, {SharedBytes::copy_from(get_text_bytes(text))}};
}

std::vector<std::string> read_texts(const SharedBytes& file) {
  std::vector<std::string> texts;
  for (const SharedBytes& frame : read_frames(file)) texts.emplace_back(get_text(frame.get_view()));
  return texts;
}

class FrameFileTest : public testing::Test {
 protected:
  ~FrameFileTest() override { std::filesystem::remove_all(path.parent_path()); }

  std::string write(WriteKind kind, std::string_view text) {
    const WriteRequest request = make_request(kind, text);
    return writer.execute_requests({&request, 1}).front().error;
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / std::to_string(generate_random_id()) / "data";
  std::unique_ptr<DataDirectory> files = DataDirectory::try_lock(path);
  FrameWriter writer{*files};
};

TEST_F(FrameFileTest, TellsEachTornEndFromEachDamage) {
  write(WriteKind::kReplace, "base");
  write(WriteKind::kFlushedAppend, "flushed");
  const std::size_t flushed_byte_count = files->read_file("file").size();
  write(WriteKind::kAppend, "unflushed");
  const SharedBytes file = files->read_file("file");
  ASSERT_THAT(read_texts(file), ElementsAre("base", "flushed", "unflushed"));

  for (std::size_t offset = 0; offset < file.size(); ++offset) {
    const SharedBytes changed = SharedBytes::copy_from(file.get_view());
    changed.get_mutable_data()[offset] ^= 1U;
    for (const SharedBytes& bytes : {changed, file.slice(file.get_view().first(offset))}) {
      if (offset < flushed_byte_count) {
        EXPECT_THROW(read_frames(bytes), DecodeError) << offset;
      } else {
        EXPECT_THAT(read_texts(bytes), ElementsAre("base", "flushed")) << offset;
      }
    }
  }
}

TEST_F(FrameFileTest, RefusesAppendsFromFailureUntilReplacement) {
  write(WriteKind::kReplace, "base");
  std::filesystem::rename(path / "file", path / "moved");
  EXPECT_THAT(write(WriteKind::kAppend, "lost"), HasSubstr("No such file"));
  std::filesystem::rename(path / "moved", path / "file");

  EXPECT_THAT(write(WriteKind::kFlushedAppend, "after a gap"), HasSubstr("an earlier write"));
  EXPECT_THAT(write(WriteKind::kReplace, "new base"), IsEmpty());
  EXPECT_THAT(write(WriteKind::kFlushedAppend, "update"), IsEmpty());
  EXPECT_THAT(read_texts(files->read_file("file")), ElementsAre("new base", "update"));
}

TEST_F(FrameFileTest, KeepsAFileOpenFromAWriteToTheNextFlush) {
  const auto count_descriptors = [&] {
    int count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (std::filesystem::equivalent(entry, path / "file", error)) ++count;
    }
    return count;
  };
  write(WriteKind::kReplace, "base");
  write(WriteKind::kAppend, "first");
  write(WriteKind::kAppend, "second");
  EXPECT_EQ(count_descriptors(), 1);
  write(WriteKind::kFlushedAppend, "third");
  EXPECT_EQ(count_descriptors(), 0);
}

TEST_F(FrameFileTest, FailedFlushAmongConcurrentOnesFailsOnlyItsFile) {
  const auto write_files = [&](WriteKind kind, std::string_view text) {
    std::vector<WriteRequest> requests;
    for (const char* name : {"first", "failing", "last"})
      requests.emplace_back(make_request(kind, text)).file_name = name;
    return writer.execute_requests(requests);
  };
  write_files(WriteKind::kReplace, "base");
  std::filesystem::remove(path / "failing");
  std::filesystem::create_symlink("/dev/null", path / "failing");  // It takes writes, and no flush.

  const std::vector<WriteResult> results = write_files(WriteKind::kFlushedAppend, "update");

  EXPECT_THAT(results[1].error, HasSubstr("cannot flush"));
  EXPECT_EQ(results[0].error + results[2].error, "");
  const SharedBytes file = files->read_file("last");
  EXPECT_THAT(read_texts(file), ElementsAre("base", "update"));
  EXPECT_THROW(read_frames(file.slice(file.get_view().first(file.size() - 1))), DecodeError);
  EXPECT_THAT(write_files(WriteKind::kAppend, "later")[1].error, HasSubstr("an earlier write"));
}

TEST_F(FrameFileTest, HasOneHolderAndCopyHasAnotherId) {
  EXPECT_EQ(DataDirectory::try_lock(path), nullptr);
  std::filesystem::copy(path, path.parent_path() / "copy");
  const std::uint64_t id = files->get_directory_id();
  files.reset();

  EXPECT_EQ(DataDirectory::try_lock(path)->get_directory_id(), id);
  EXPECT_NE(DataDirectory::try_lock(path.parent_path() / "copy")->get_directory_id(), id);
}

TEST_F(FrameFileTest, LeavesNewDirectoryAtItsPathAlone) {
  std::filesystem::remove_all(path);
  const auto successor = DataDirectory::try_lock(path);

  EXPECT_THAT(write(WriteKind::kReplace, "base"), HasSubstr("No such file"));
  EXPECT_THAT(successor->list_files(), ElementsAre("lock"));
}

TEST_F(FrameFileTest, ThreadAnnouncesResultsInOrder) {
  std::counting_semaphore announcements(0);
  ThreadedDisk disk(std::move(files), [&] { announcements.release(); });
  disk.submit_request(make_request(WriteKind::kReplace, "base"));
  disk.submit_request({"absent", WriteKind::kAppend, {}});
  disk.submit_request(make_request(WriteKind::kFlushedAppend, "update"));

  std::vector<bool> failures;
  while (failures.size() < 3) {
    announcements.acquire();
    for (const WriteResult& result : disk.take_results()) failures.push_back(!result.error.empty());
  }

  EXPECT_THAT(failures, ElementsAre(false, true, false));
  EXPECT_THAT(read_texts(disk.get_files().read_file("file")), ElementsAre("base", "update"));
}

}  // namespace
}  // namespace chainkeeper::disk
