#include "store/dispatch/batch_splitter.h"

#include <algorithm>
#include <set>

namespace chainkeeper {
namespace {

// Each split loads the tables again, but each piece takes a commit.
constexpr std::uint64_t kRecordCutsPerResultLimit = 4;
constexpr int kTimeCutCount = 32;
// A step's entry must not stop the store nodes, even if all functions of a chain fill it.
constexpr std::uint64_t kStepsPerResultLimit = 32;

// The end of a piece.
struct Cut {
  std::size_t record_count = 0;
  Time time;

  auto operator<=>(const Cut&) const = default;
};

struct SizedRecord {
  Record record;
  std::uint32_t byte_count = 0;
  const RecordRun* run = nullptr;
  std::uint32_t index_in_run = 0;
};

std::vector<SizedRecord> list_records(const StampEntry& stamp) {
  std::vector<SizedRecord> records;
  ByteReader reader(stamp.records.get_view());
  for (const RecordRun& run : stamp.runs) {
    for (std::uint32_t index = 0; index < run.record_count; ++index) {
      const std::size_t remaining_count = reader.get_remaining().size();
      const Record record = read_record(reader);
      records.push_back(
          {record, static_cast<std::uint32_t>(remaining_count - reader.get_remaining().size()),
           &run, index});
    }
  }
  return records;
}

// Returns the ends of the pieces. The last piece has every reload, because ReloadStamp gives that
// the end time of its batch, and the chain changes only there.
std::set<Cut> choose_cuts(const StampedBatch& batch, std::span<const SizedRecord> records,
                          const ResultOverflow& overflow, std::span<const Time> deadlines) {
  const Cut start{0, batch.start.time};
  const Cut end{records.size(), batch.stamp.end_time};
  const auto reload = std::ranges::find(records, RecordKind::kReload,
                                        [](const SizedRecord& item) { return item.record.kind; });
  const std::size_t max_record_count = reload - records.begin();
  std::set<Cut> cuts{end};
  // A cut lies between the times of its two records. The verifier knows it only by its sequence and
  // time, and takes a progress record of that time for an earlier one.
  const auto add_cut = [&](std::size_t record_count, Time time) {
    const Time min_time = record_count == 0 ? start.time : records[record_count - 1].record.time;
    Time max_time = end.time;
    if (record_count < records.size()) {
      const Record& next = records[record_count].record;
      max_time = next.time - Duration{next.kind == RecordKind::kProgress ? 1 : 0};
    }
    if (record_count <= max_record_count)
      cuts.insert({record_count, std::max(min_time, std::min(time, max_time))});
  };
  const auto add_time_cut = [&](Time time) {
    const auto next = std::ranges::lower_bound(
        records, time, {}, [](const SizedRecord& item) { return item.record.time; });
    add_cut(next - records.begin(), time);
  };
  const std::uint64_t cut_count = std::clamp<std::uint64_t>(
      kRecordCutsPerResultLimit * overflow.byte_count / overflow.max_byte_count, 1,
      max_record_count + 1);
  for (std::uint64_t index = 0; index <= cut_count; ++index) {
    add_cut(max_record_count * index / cut_count, start.time);
    add_cut(max_record_count * index / cut_count, end.time);
  }
  for (int index = 1; records.empty() && index < kTimeCutCount; ++index)
    add_time_cut(start.time + ((end.time - start.time) / kTimeCutCount + Duration{1}) * index);
  for (const Time deadline : deadlines) {
    add_time_cut(deadline - Duration{1});
    add_time_cut(deadline);
  }
  cuts.erase(start);
  return cuts;
}

void append_record(const SizedRecord& item, StampEntry& piece) {
  if (piece.runs.empty() || item.index_in_run == 0) {
    RecordRun& run = piece.runs.emplace_back(*item.run);
    if (run.edge != 0) run.first_edge_sequence += item.index_in_run;
    run.record_count = run.sequence_count = run.record_byte_count = 0;
  }
  const auto add_counts = [&](auto& totals) {
    ++totals.record_count;
    totals.sequence_count += takes_sequence(item.record.kind) ? 1 : 0;
    totals.record_byte_count += item.byte_count;
  };
  add_counts(piece);
  add_counts(piece.runs.back());
  piece.runs.back().end_time = item.record.time;
}

StampEntry make_tick(Time time) { return {.end_time = time, .runs = {{.end_time = time}}}; }

std::vector<BatchPiece> divide_deadline(const StampedBatch& batch, const ResultOverflow& overflow) {
  const auto step_byte_count =
      static_cast<std::uint32_t>(overflow.max_byte_count / kStepsPerResultLimit + 1);
  std::vector<BatchPiece> pieces;
  for (const Phase phase : {Phase::kComplete, Phase::kProcess}) {
    pieces.insert(
        pieces.end(), overflow.byte_count / step_byte_count + 1,
        {make_tick(batch.start.time), {overflow.segment_count, TimerStep{phase, step_byte_count}}});
  }
  pieces.push_back({make_tick(batch.stamp.end_time), {overflow.segment_count}});
  return pieces;
}

}  // namespace

std::vector<BatchPiece> split_batch(const StampedBatch& batch, const ResultOverflow& overflow,
                                    std::span<const Time> deadlines) {
  const StampEntry& whole = batch.stamp;
  const PieceRole role = batch.piece.value.value_or(PieceRole{});
  if (batch.protocol_version < 8 || role.step ||
      role.stepped_segment_count >= overflow.segment_count) {
    return {};
  }
  if (whole.record_count == 0 && whole.end_time - batch.start.time == Duration{1})
    return divide_deadline(batch, overflow);

  const std::vector<SizedRecord> records = list_records(whole);
  const std::set<Cut> cuts = choose_cuts(batch, records, overflow, deadlines);
  if (cuts.size() < 2) return {};
  std::vector<BatchPiece> pieces;
  std::size_t index = 0;
  auto progress = whole.progress.begin();
  for (const Cut& cut : cuts) {
    StampEntry piece =
        index == cut.record_count ? make_tick(cut.time) : StampEntry{.end_time = cut.time};
    for (; index < cut.record_count; ++index) {
      append_record(records[index], piece);
      if (records[index].record.kind == RecordKind::kProgress)
        piece.progress.push_back(*progress++);
    }
    pieces.push_back({std::move(piece)});
  }
  pieces.back().stamp.reloaded_version = whole.reloaded_version;
  pieces.back().stamp.has_recovery = whole.has_recovery;
  return pieces;
}

}  // namespace chainkeeper
