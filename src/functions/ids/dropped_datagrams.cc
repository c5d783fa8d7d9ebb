#include "dropped_datagrams.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr std::uint32_t kMaxDroppedDatagramCount = 131'072;

std::uint64_t get_group(const DatagramKey& key) {
  return get_datagram_group(key.flow.local_address, key.direction);
}

}  // namespace

void DroppedDatagrams::FragmentReport::set_prefix(ByteView data) {
  std::copy_n(data.begin(), std::min(data.size(), prefix.size()), prefix.begin());
}

DroppedDatagrams::DroppedDatagrams(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      datagrams_(setup, "dropped_datagrams",
                 {.max_row_count = kMaxDroppedDatagramCount, .phase = Phase::kComplete}),
      row_counts_(setup, "dropped_datagram_counts", {.phase = Phase::kComplete}) {
  datagrams_.set_group_function([](const DatagramKey& key) { return get_group(key); });
  datagrams_.set_expiry_handler([this](Row row, Context& /*context*/) { erase_datagram(row); });
}

DroppedDatagrams::FragmentReport DroppedDatagrams::make_report(const Packet& fragment) {
  FragmentReport report{
      .key = make_datagram_key(fragment),
      .begin = fragment.fragment_offset,
      .end = fragment.fragment_offset + static_cast<std::uint32_t>(fragment.payload.size())};
  if (report.begin == 0) report.set_prefix(fragment.payload);
  return report;
}

void DroppedDatagrams::apply_results(std::span<const OperationResult> results, bool is_dropped,
                                     Context& context) {
  for (const OperationResult& result : results) {
    if (result.is<FragmentReport>())
      apply_report(result.get_operation<FragmentReport>(), is_dropped, context);
  }
}

// Returns no row if the group of `key` has as many rows as are free, so no group fills the table.
DroppedDatagrams::Row DroppedDatagrams::insert_datagram(const DatagramKey& key) {
  const std::uint32_t* row_count = row_counts_.peek(get_group(key));
  if (datagrams_.get_row_count() + (row_count != nullptr ? *row_count : 0) >=
      kMaxDroppedDatagramCount)
    return {};
  ++*row_counts_.find_or_insert(get_group(key));
  return datagrams_.insert(key);
}

void DroppedDatagrams::erase_datagram(const Row& row) {
  const auto row_count = row_counts_.find(get_group(row.get_key()));
  if (row_count && --*row_count == 0) row_count.erase();
  row.erase();
}

void DroppedDatagrams::apply_report(const FragmentReport& report, bool is_dropped,
                                    Context& context) {
  auto row = datagrams_.find(report.key);
  if (report.completes_datagram == 0) {
    if (!row) return;
    if (report.begin < row->end && row->begin < report.end) {
      context.drop(DropReason::kDropRule);
    } else if (report.begin == 0 && report.prefix != row->prefix) {
      erase_datagram(row);  // The sender has reused the identification.
    }
  } else if (!is_dropped) {
    if (row) erase_datagram(row);
  } else if (report.has_rate_match != 0) {
    const Datagram earlier = row ? *row : Datagram{report.begin, report.end};
    if (!row) row = insert_datagram(report.key);
    if (!row) return;
    *row = {std::min(earlier.begin, report.begin), std::max(earlier.end, report.end),
            report.prefix};
    row.set_deadline(context.get_time() + settings_.fragment_timeout);
  }
}

void DroppedDatagrams::release_subscriber(const IpAddress& subscriber) {
  for (const Direction direction : {Direction::kOutbound, Direction::kInbound}) {
    datagrams_.visit_group(get_datagram_group(subscriber, direction),
                           [this](const Row& row) { erase_datagram(row); });
  }
}

}  // namespace chainkeeper::ids
