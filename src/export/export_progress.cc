#include "export/export_progress.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "collector/hashed_file.h"

namespace chainkeeper {
namespace {

// The file of 0.2.0 ends after the cursor, and that release ignores the bytes that follow.
constexpr std::uint32_t kCursorFormatVersion = 1;

}  // namespace

bool ExportSelection::includes(const ExportSelection& other) const {
  return start_time <= other.start_time && std::ranges::includes(event_types, other.event_types);
}

void ExportProgress::add_delivery(ExportDelivery delivery) {
  if (delivery.selection.includes(selection)) cursor.ranges.add_set(delivery.ranges);
  if (delivery.selection == selection || delivery.ranges.logs.empty()) return;
  const auto found =
      std::ranges::find(other_deliveries, delivery.selection, &ExportDelivery::selection);
  if (found != other_deliveries.end()) return found->ranges.add_set(delivery.ranges);
  if (other_deliveries.size() >= kMaxOtherDeliveryCount) {
    other_deliveries.erase(other_deliveries.begin());
  }
  other_deliveries.push_back(std::move(delivery));
}

void ExportProgress::change_selection(const ExportSelection& new_selection) {
  std::vector<ExportDelivery> deliveries = std::exchange(other_deliveries, {});
  deliveries.push_back({selection, cursor.ranges});
  if (!selection.includes(new_selection)) cursor = {};
  selection = new_selection;
  for (ExportDelivery& delivery : deliveries) add_delivery(std::move(delivery));
}

SharedBytes encode_export_progress(const ExportProgress& progress) {
  return encode_to_bytes(
      std::pair<std::uint32_t, const ExportProgress&>(kCursorFormatVersion, progress));
}

ExportProgress load_export_progress(const std::filesystem::path& path,
                                    const ExportSelection& selection) {
  ExportProgress progress{.selection = selection};
  if (const std::optional<SharedBytes> bytes = read_hashed_file(path)) {
    ByteReader reader(bytes->get_view());
    if (reader.read<std::uint32_t>() == kCursorFormatVersion) {
      decode_into(reader, progress.cursor);
      if (reader.is_at_end()) return progress;
      decode_into(reader, progress.selection);
      decode_into(reader, progress.other_deliveries);
      progress.change_selection(selection);
      return progress;
    }
  }
  if (exists(path)) spdlog::warn("{} is damaged, so the export repeats records", path.string());
  return progress;
}

}  // namespace chainkeeper
