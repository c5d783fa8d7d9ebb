#include "disk/image.h"

#include <tuple>

#include "base/codec.h"

namespace chainkeeper::disk {
namespace {

using detail::kWordBytes;

void write_change(ByteWriter& writer, const RowChange& change) {
  writer.write(ChangeHeader{change.slot, change.word_mask});
  writer.write_bytes({change.words, std::popcount(change.word_mask) * kWordBytes});
}

void apply_changes(ByteView changes, RowStore& rows) {
  const std::size_t row_byte_count = rows.get_row_byte_count();
  for (ByteReader reader(changes); !reader.is_at_end();) {
    const auto [slot, word_mask] = reader.read<ChangeHeader>();
    if (std::uint64_t{word_mask} >> (row_byte_count / kWordBytes) != 0) {
      throw_bad_word_mask(slot, word_mask);
    }
    extend_slot_count(rows.get_slot_count(), slot);
    const ByteView words = reader.read_bytes(std::popcount(word_mask) * kWordBytes);
    RowChange{slot, word_mask, words.data()}.apply_to(rows.get_mutable_row(slot), row_byte_count);
  }
}

void add_tables(const StoredFunction& function, Image& image) {
  for (const StoredTable& table : function.tables) {
    if (table.index >= kMaxTableCount || table.row_byte_count == 0 ||
        table.row_byte_count > detail::kMaxRowBytes || table.row_byte_count % kWordBytes != 0) {
      throw DecodeError(fmt::format("table {} of {} has index {} and rows of {} bytes", table.name,
                                    function.name, table.index, table.row_byte_count));
    }
    if (!image.tables.try_emplace({function.id, table.index}, table.row_byte_count).second) {
      throw DecodeError(fmt::format("{} has two tables with index {}", function.name, table.index));
    }
  }
}

bool is_after(const StoredPosition& left, const StoredPosition& right) {
  return std::tie(left.generation, left.batch) > std::tie(right.generation, right.batch);
}

void apply_update(Update update, Image& image) {
  for (const TableChanges& changes : update.tables) {
    const auto table = image.tables.find({changes.function_id, changes.table_index});
    if (table == image.tables.end()) {
      throw DecodeError(fmt::format("it changes table {} of function {}, which its header lacks",
                                    changes.table_index, changes.function_id));
    }
    apply_changes(changes.rows.get_view(), table->second);
  }
  for (RecordBatch& batch : update.batches) {
    if (!image.batches.empty() && !is_after(batch.position, image.batches.back().position)) {
      throw DecodeError(
          fmt::format("the records of batch {} are out of order", batch.position.batch));
    }
    image.batches.push_back(std::move(batch));
  }
  image.mark = std::move(update.mark);
  while (!image.batches.empty() &&
         !is_after(image.batches.front().position, image.mark.collected)) {
    image.batches.pop_front();
  }
}

}  // namespace

Image decode_image(std::span<const SharedBytes> frames) {
  if (frames.size() < 2) {
    throw DecodeError(fmt::format("it has {} frames, expected at least 2", frames.size()));
  }
  Image image{decode_from_bytes<ImageHeader>(frames.front())};
  for (const StoredFunction& function : image.header.functions) add_tables(function, image);
  for (const SharedBytes& frame : frames.subspan(1)) {
    apply_update(decode_from_bytes<Update>(frame), image);
  }
  return image;
}

SharedBytes encode_row_changes(const DeltaSection& section, ByteView changes) {
  ByteWriter writer;
  visit_row_changes(changes, section.row_byte_count,
                    [&](const RowChange& change) { write_change(writer, change); });
  return writer.release();
}

SharedBytes encode_rows(const RowStore& rows) {
  const std::size_t row_byte_count = rows.get_row_byte_count();
  const auto full_mask =
      static_cast<std::uint32_t>((std::uint64_t{1} << (row_byte_count / kWordBytes)) - 1);
  ByteWriter writer(rows.get_slot_count() * (sizeof(ChangeHeader) + row_byte_count));
  for (std::uint32_t slot = 0; slot < rows.get_slot_count(); ++slot) {
    const std::uint8_t* row = rows.get_row(slot);
    const bool is_used = (load_unaligned<std::uint64_t>(row) & detail::kUsedFlag) != 0;
    if (is_used || slot % RowStore::kPageRowCount == 0) {
      write_change(writer, {slot, is_used ? full_mask : 0, row});
    }
  }
  return writer.release();
}

}  // namespace chainkeeper::disk
