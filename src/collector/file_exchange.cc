#include "collector/file_exchange.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include <spdlog/spdlog.h>

#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kFilePartBytes = std::size_t{1} << 20U;
// A peer answers nothing while it seals a file.
constexpr Duration kFileReplyTimeout = 20s;
constexpr Duration kIncompleteRetryDelay = 200ms;
constexpr Duration kErrorRetryDelay = 5s;
// A peer can get files later: from a third collector, or from an operator.
constexpr Duration kComparisonInterval = 60s;

}  // namespace

void FileExchange::update_state(OpenFileState open_file, bool is_sealed,
                                const std::vector<NodeId>& peers) {
  if (open_file.gap_count != open_file_.gap_count) restart_comparison();
  open_file_ = std::move(open_file);
  is_sealed_ = is_sealed;
  std::erase_if(peers_,
                [&](const auto& peer) { return std::ranges::count(peers, peer.first) == 0; });
  for (const NodeId& peer : peers) peers_.try_emplace(peer);
  if (transfer_ && !peers_.contains(transfer_->peer)) transfer_.reset();
}

void FileExchange::set_missing_ranges(const CollectedRanges& ranges) {
  CollectedRanges new_ranges = ranges;
  new_ranges.remove_set(std::exchange(missing_ranges_, ranges));
  if (new_ranges.logs.empty()) return;
  files_.forget_ranges(new_ranges);
  restart_comparison();
}

void FileExchange::restart_comparison() {
  for (Peer& peer : peers_ | std::views::values) peer = {};
  if (transfer_ && transfer_->names.empty()) transfer_.reset();  // Its request lacks the gap.
}

bool FileExchange::is_catching_up() const {
  return std::ranges::any_of(peers_ | std::views::values, &Peer::may_have_missing_files);
}

void FileExchange::send_export_report(const std::string& report) {
  for (const NodeId& peer : peers_ | std::views::keys) {
    transport_.send_message(peer, ExportReportMessage{report});
  }
}

void FileExchange::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  const auto is_awaited = [&](const auto& reply) {
    return transfer_ && transfer_->peer == from && reply.request_id == request_id_;
  };
  dispatch(
      message, [&](const ListMissingFiles& request) { serve_list(from, request); },
      [&](const FetchFilePart& request) { serve_part(from, request); },
      [&](const ExportReportMessage& received) { export_reports_[from] = received.report; },
      [&](const MissingFileList& list) {
        if (is_awaited(list)) handle_list(list, now);
      },
      [&](const FilePart& part) {
        if (is_awaited(part) && !transfer_->names.empty()) handle_part(part, now);
      });
}

void FileExchange::serve_list(const NodeId& from, const ListMissingFiles& request) {
  // Both compare their file servers, so exactly one keeps the ID.
  if (request.collector_id.value == collector_id_ && from < transport_.get_id()) {
    duplicate_id_ = collector_id_;
  }
  MissingFileList list{request.request_id, files_.list_missing_files(request.known), is_sealed_};
  if (list.names.empty() && is_sealed_ &&
      !request.known.contains_ranges(open_file_.cluster_id, open_file_.ranges)) {
    needed_file_number_ = open_file_.number;
    list.is_complete = false;
  }
  transport_.send_message(from, list);
}

void FileExchange::serve_part(const NodeId& from, const FetchFilePart& request) {
  FilePart part{request.request_id, std::string(kFilePartBytes, '\0')};
  std::ifstream file(files_.get_path(request.name), std::ios::binary);
  file.seekg(static_cast<std::streamoff>(request.offset));
  part.bytes.resize(file.read(part.bytes.data(), kFilePartBytes).gcount());
  transport_.send_message(from, part);
}

// A partition that has yet to answer may still have its whole log.
CollectedRanges FileExchange::get_known_ranges() const {
  CollectedRanges known = files_.get_collected_ranges();
  known.add_ranges(open_file_.cluster_id, open_file_.ranges);
  for (std::uint32_t partition = 0; partition < open_file_.cursors.size(); ++partition) {
    known.add_rest_of_log(open_file_.cluster_id, partition,
                          open_file_.cursors[partition].value_or(EventPosition{}));
  }
  return known;
}

MonotonicTime FileExchange::poll(MonotonicTime now) {
  if (transfer_ && now >= transfer_->deadline) {
    error_ = fmt::format("the collector at {} does not answer", to_string(transfer_->peer.address));
    transport_.disconnect(transfer_->peer);
    finish_transfer(/*is_complete=*/false, kErrorRetryDelay, now);
  }
  if (transfer_) return transfer_->deadline;
  // The ranges of a closed file count once it is sealed.
  if (peers_.empty() || !is_sealed_) return MonotonicTime::max();
  const auto& [id, peer] = *std::ranges::min_element(
      peers_, {}, [](const auto& entry) { return entry.second.next_request_time; });
  if (now < peer.next_request_time) return peer.next_request_time;
  transfer_ = {id, now + kFileReplyTimeout};
  ListMissingFiles request{++request_id_, get_known_ranges()};
  request.collector_id.value = collector_id_;
  transport_.send_message(id, request);
  return transfer_->deadline;
}

void FileExchange::handle_list(const MissingFileList& list, MonotonicTime now) {
  if (list.names.empty()) {
    const bool is_complete = list.is_complete;
    if (is_complete) error_.clear();
    return finish_transfer(is_complete, is_complete ? kComparisonInterval : kIncompleteRetryDelay,
                           now);
  }
  spdlog::info("copying {} event files from the collector at {}", list.names.size(),
               to_string(transfer_->peer.address));
  peers_.at(transfer_->peer).may_have_missing_files = true;
  transfer_->names.assign(list.names.begin(), list.names.end());
  fetch_next_part(now);
}

void FileExchange::handle_part(const FilePart& part, MonotonicTime now) {
  Transfer& transfer = *transfer_;
  try {
    write_durably(files_.get_download_path(), transfer.offset == 0 ? O_TRUNC : 0, transfer.offset,
                  get_text_bytes(part.bytes));
    transfer.offset += part.bytes.size();
    if (!part.bytes.empty()) return fetch_next_part(now);
    files_.add_copy();
  } catch (const std::exception& error) {
    // The other files may be intact.
    error_ =
        fmt::format("cannot copy event file {} of the collector at {}: {}",
                    transfer.names.front().number, to_string(transfer.peer.address), error.what());
    spdlog::warn("{}", error_);
    std::error_code ignored;
    remove(files_.get_download_path(), ignored);
  }
  transfer.names.pop_front();
  transfer.offset = 0;
  if (!transfer.names.empty()) return fetch_next_part(now);
  finish_transfer(/*is_complete=*/false, error_.empty() ? 0s : kErrorRetryDelay, now);
}

void FileExchange::fetch_next_part(MonotonicTime now) {
  transfer_->deadline = now + kFileReplyTimeout;
  transport_.send_message(
      transfer_->peer, FetchFilePart{++request_id_, transfer_->names.front(), transfer_->offset});
}

void FileExchange::finish_transfer(bool is_complete, Duration delay, MonotonicTime now) {
  Peer& peer = peers_.at(transfer_->peer);
  peer.next_request_time = now + delay;
  if (is_complete) peer.may_have_missing_files = false;
  transfer_.reset();
}

}  // namespace chainkeeper
