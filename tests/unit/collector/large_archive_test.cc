// Look-ups in the archive of a modelled network. scripts/archive-bench sets the variables of
// ArchiveSize, and keeps the files.
#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>
#include <future>
#include <numeric>
#include <random>

#include <fmt/core.h>

#include "base/parallel.h"
#include "collector/event_archive.h"
#include "collector/file_sealer.h"
#include "collector/port_lookup.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kModelPartitionCount = 64;
constexpr std::uint32_t kSubscribersPerAddress = 63;  // They use half of its blocks.
constexpr Duration kUpdateInterval = 300s;
constexpr std::uint32_t kUpdatesPerLease = 12;
constexpr std::uint32_t kUpdatesPerSession = 288;
constexpr Time kModelStartTime{1'767'225'600s};  // 2026-01-01T00:00:00Z

std::uint64_t read_variable(const char* name, std::uint64_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : fallback;
}

struct ArchiveSize {
  std::uint64_t subscriber_count = read_variable("CHAINKEEPER_ARCHIVE_SUBSCRIBERS", 630);
  std::uint64_t update_count = read_variable("CHAINKEEPER_ARCHIVE_UPDATES", 60);
  std::uint64_t file_byte_count = read_variable("CHAINKEEPER_ARCHIVE_FILE_BYTES", 200'000);
  std::uint64_t open_byte_count = read_variable("CHAINKEEPER_ARCHIVE_OPEN_BYTES", 500'000);
};

std::string get_subscriber_ip(std::uint32_t subscriber) {
  return to_string(IpAddress::from_ipv4(0x6440'0001 + subscriber));
}

IpAddress get_public_ip(std::uint32_t subscriber) {
  return IpAddress::from_ipv4(0xc612'0000 + (subscriber / kSubscribersPerAddress));
}

// Returns the block that the subscriber has after its update with that index.
std::uint16_t get_first_port(std::uint32_t subscriber, std::uint32_t update) {
  const std::uint32_t lease = (update + (subscriber / kSubscribersPerAddress)) / kUpdatesPerLease;
  return 1024 + (512 * ((2 * ((subscriber + lease) % kSubscribersPerAddress)) + (lease % 2)));
}

// Each subscriber has an accounting request every 5 minutes, a new block every hour, and a new
// session every day. One update in 1,000 comes with a report of a delay.
class NetworkModel {
 public:
  NetworkModel(const std::filesystem::path& directory, const ArchiveSize& size)
      : directory_(directory),
        size_(size),
        archive_(directory, {.cluster_id = 1, .partition_count = kModelPartitionCount},
                 kModelStartTime, UINT64_MAX) {
    std::vector<std::uint32_t> subscribers(size.subscriber_count);
    std::iota(subscribers.begin(), subscribers.end(), 0);
    std::ranges::shuffle(subscribers, random_);
    for (std::uint32_t update = 0; open_byte_count_ < size.open_byte_count; ++update) {
      may_close_files_ = update < size.update_count;
      for (std::size_t index = 0; index < subscribers.size(); ++index) {
        time_ = kModelStartTime + update * kUpdateInterval +
                index * (kUpdateInterval / subscribers.size());
        add_update(subscribers[index], update);
        if (added_byte_count_ >= std::min(size.file_byte_count, kMaxCommitBytes)) commit_events();
        if (open_byte_count_ >= size.open_byte_count) break;
      }
    }
    for (std::future<void>& sealing : sealings_) sealing.get();
  }

 private:
  static constexpr std::uint64_t kMaxCommitBytes = std::uint64_t{4} << 20U;

  struct Log {
    EventPosition position{.time = kModelStartTime};
    std::uint64_t next_sequence = 0;
    std::string lines;
  };

  void add_update(std::uint32_t subscriber, std::uint32_t update) {
    const std::uint32_t partition = subscriber / kSubscribersPerAddress % kModelPartitionCount;
    const std::string timestamp = format_time(time_);
    Log& log = logs_[partition];
    const auto add_event = [&](std::string_view type, const std::string& fields) {
      const std::string line =
          fmt::format(R"({{"timestamp":"{}","event_type":"{}","partition":{},"sequence":{},{}}})",
                      timestamp, type, partition, log.next_sequence, fields);
      log.lines.append(line).push_back('\n');
      added_byte_count_ += line.size() + kLineOverheadBytes;
    };
    log.next_sequence += random_() % 1000;
    const std::string address = get_subscriber_ip(subscriber);
    const std::string identity =
        fmt::format(R"({{"calling_station_id":"1555{:07}","imsi":"00101{:010}"}})",
                    std::uint64_t{subscriber} * 7919 % 10'000'000, subscriber);
    const std::uint32_t session_update =
        std::min(update, (update + subscriber) % kUpdatesPerSession);
    const auto add_request = [&](const char* status, std::uint32_t first_update) {
      add_event("accounting",
                fmt::format(R"("arrival":"{}","client":{{"address":"192.0.2.1"}},)"
                            R"("clock_tolerance":2.0,"delay":0,"event_timestamp":{},)"
                            R"("max_unstated_delay":30.0,"request_identity":{},)"
                            R"("session_id":"{:08x}{:08x}","session_time":{},"status":"{}",)"
                            R"("subscriber_ip":"{}")",
                            timestamp, time_.time_since_epoch() / 1s, identity,
                            subscriber * 2654435761U, first_update,
                            (update - first_update) * kUpdateInterval / 1s, status, address));
    };
    if (update > 0 && session_update == 0) {
      add_request("stop", update - std::min(update, kUpdatesPerSession));
    }
    add_request(session_update == 0 ? "start" : "interim", update - session_update);
    const auto add_block = [&](const char* action, std::uint16_t port) {
      add_event("nat_block",
                fmt::format(R"("action":"{}","first_port":{},"last_port":{},"public_ip":"{}",)"
                            R"("reported_identity":{},"subscriber_ip":"{}")",
                            action, port, port + 511, to_string(get_public_ip(subscriber)),
                            identity, address));
    };
    const std::uint16_t port = get_first_port(subscriber, update);
    if (update == 0 || port != get_first_port(subscriber, update - 1)) {
      if (update > 0) add_block("release", get_first_port(subscriber, update - 1));
      add_block("allocate", port);
    }
    if (random_() % 1000 == 0) {
      add_event(kPacketsDelayedEvent,
                fmt::format(R"("before_stamp":false,"second_pass":false,"since":"{}","until":"{}")",
                            format_time(time_ - 80ms), timestamp));
    }
    ++log.next_sequence;
  }

  void commit_events() {
    for (std::uint32_t partition = 0; partition < kModelPartitionCount; ++partition) {
      Log& log = logs_[partition];
      const EventPosition end{0, log.position.batch + 1, log.next_sequence, time_};
      archive_.add_events(partition, {std::exchange(log.position, end), end}, log.lines, time_);
      log.lines.clear();
    }
    archive_.commit_events(time_);
    file_byte_count_ += std::exchange(added_byte_count_, 0);
    if (!may_close_files_) open_byte_count_ = file_byte_count_;
    if (!may_close_files_ || file_byte_count_ < size_.file_byte_count) return;
    file_byte_count_ = 0;
    const std::filesystem::path path = get_plain_path(directory_, archive_.get_open_file().number);
    archive_.close_file(time_);
    if (sealings_.size() == get_usable_cpu_count()) {
      sealings_.front().get();
      sealings_.pop_front();
    }
    sealings_.push_back(std::async(
        std::launch::async, [path] { seal_file(path, find_sealable_coverage(path).value()); }));
  }

  static constexpr std::size_t kLineOverheadBytes = 24;  // The hash and the newline.

  std::filesystem::path directory_;
  ArchiveSize size_;
  EventArchive archive_;
  std::mt19937 random_{1};
  std::vector<Log> logs_ = std::vector<Log>(kModelPartitionCount);
  Time time_;
  bool may_close_files_ = true;
  std::uint64_t added_byte_count_ = 0;
  std::uint64_t file_byte_count_ = 0;
  std::uint64_t open_byte_count_ = 0;
  std::deque<std::future<void>> sealings_;
};

TEST(LargeArchiveTest, NamesTheHolderOfEachBlock) {
  const TemporaryDirectory temporary;
  const char* kept_directory = std::getenv("CHAINKEEPER_ARCHIVE_DIRECTORY");
  const std::filesystem::path directory =
      kept_directory != nullptr ? kept_directory : temporary.get_path();
  const ArchiveSize size;
  const NetworkModel model(directory, size);
  std::mt19937 random(2);
  for (int count = 0; count < 20; ++count) {
    const std::uint32_t subscriber = random() % size.subscriber_count;
    const std::uint32_t update = random() % (size.update_count - 2);
    const std::uint16_t port = get_first_port(subscriber, update);
    // Every subscriber has had this update by then, and none the next.
    const Time time = kModelStartTime + (update + 1) * kUpdateInterval - 1us;
    const PortHistory history =
        find_port_history({directory}, {get_public_ip(subscriber), port, time});
    ASSERT_EQ(history.leases.size(), 1) << "subscriber " << subscriber << ", update " << update;
    EXPECT_EQ(history.leases[0].subscriber, get_subscriber_ip(subscriber));
  }
}

}  // namespace
}  // namespace chainkeeper
