// Runs the FileExchange of several collectors, as their ArchiveMaintainer threads do, on a network
// that loses, repeats and reorders messages.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <string>
#include <vector>

#include "collector/file_exchange.h"

namespace chainkeeper {

class ExchangeNetwork {
 public:
  void add_collector(const std::filesystem::path& directory, EventArchive& archive) {
    collectors_.emplace_back(NodeId{collectors_.size() + 1}, messages_, directory, archive);
  }

  FileExchange& get_exchange(std::size_t index) { return collectors_.at(index).exchange; }

  void run_until_caught_up(std::mt19937& random) {
    const MonotonicTime deadline = now_ + 3600s;
    bool is_caught_up = false;
    while (!is_caught_up) {
      ASSERT_LT(now_ += 200ms, deadline);
      is_caught_up = true;
      for (Collector& collector : collectors_) {
        poll_collector(collector);
        is_caught_up &= !collector.exchange.is_catching_up();
      }
      std::ranges::shuffle(messages_, random);
      for (const Message& message : std::exchange(messages_, {})) {
        if (random() % 100 == 0) continue;
        if (random() % 20 == 0) messages_.push_back(message);
        collectors_.at(message.to.incarnation - 1)
            .exchange.handle_message(message.from, get_text_bytes(message.bytes), now_);
      }
    }
  }

 private:
  struct Message {
    NodeId from;
    NodeId to;
    std::string bytes;
  };

  struct Collector final : Transport {
    Collector(const NodeId& own_id, std::vector<Message>& output,
              const std::filesystem::path& directory, EventArchive& open_archive)
        : id(own_id), messages(output), archive(open_archive), files(directory) {}

    const NodeId& get_id() const override { return id; }
    void send_encoded_message(const NodeId& to, const MessageBuffer& message) override {
      messages.push_back({id, to});
      message.visit_parts([&](ByteView part) { messages.back().bytes += get_text(part); });
    }
    void send_encoded_datagram(const SocketAddress&, ByteView) override {}
    void disconnect(const NodeId&) override {}

    NodeId id;
    std::vector<Message>& messages;
    EventArchive& archive;
    ClosedFiles files;
    FileExchange exchange{*this, files};
  };

  void poll_collector(Collector& collector) {
    if (collector.exchange.get_needed_file_number() == collector.archive.get_open_file().number) {
      collector.archive.close_file({});
    }
    std::vector<NodeId> peers;
    for (const Collector& other : collectors_) {
      if (other.id != collector.id) peers.push_back(other.id);
    }
    const OpenFileState open_file = collector.archive.get_open_file();
    collector.exchange.update_state(open_file, !collector.files.seal_next_file(open_file.number),
                                    peers);
    collector.exchange.poll(now_);
  }

  std::deque<Collector> collectors_;
  std::vector<Message> messages_;
  MonotonicTime now_;
};

}  // namespace chainkeeper
