// Converts between the rows of a replica and the frames of its image.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <utility>

#include "disk/image_format.h"
#include "state/delta.h"

namespace chainkeeper::disk {

// The sum of an image's updates.
struct Image {
  ImageHeader header;
  Mark mark;
  std::map<std::pair<std::uint8_t, std::uint8_t>, RowStore> tables;  // By function ID and index.
  std::deque<RecordBatch> batches;                                   // After `mark.collected`.
};

// Throws DecodeError.
Image decode_image(std::span<const SharedBytes> frames);

// Both return TableChanges::rows: for the changes of one section of a valid delta, and for a whole
// table.
SharedBytes encode_row_changes(const DeltaSection& section, ByteView changes);
SharedBytes encode_rows(const RowStore& rows);

}  // namespace chainkeeper::disk
