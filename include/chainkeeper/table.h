// Replicated tables: the only mutable state that a function may keep.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <new>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include <nlohmann/json_fwd.hpp>

#include "chainkeeper/bytes.h"
#include "chainkeeper/detail/raw_table.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

using Json = nlohmann::json;

class Context;

// The two phases of a function. Each table belongs to one, and the other must not use it.
enum class Phase : std::uint8_t { kProcess, kComplete };

// When a table's timers run with a live clock. In capture time both are exact.
enum class Expiry : std::uint8_t {
  // At the deadline, before any later stamp. All overdue timers run in one batch, as after a stop,
  // and the partition's packets wait for them.
  kExact,
  // At the first progress record whose `complete_until` has reached the deadline, or at a later one
  // if over kMaxTimersPerProgress are due. So a row outlives each packet that arrived before its
  // deadline, and stays visible while it is overdue. A shard has no progress records: it runs up to
  // kMaxTimersPerOperation overdue timers before each operation, and none otherwise.
  kDeferred,
};

struct TableOptions {
  // The bound for one partition or shard.
  std::uint32_t max_row_count = std::numeric_limits<std::uint32_t>::max();
  Phase phase = Phase::kProcess;
  Expiry expiry = Expiry::kExact;
  // The rows survive a power cut, so they must refer to no other table. Output waits until each of
  // their changes is on disk, so they must not change with every packet or flow.
  bool is_durable = false;
};

// What identifies a table in a running cluster and in saved state. The sizes are whole words.
struct TableShape {
  std::string name;
  Phase phase = Phase::kProcess;
  std::size_t key_byte_count = 0;
  std::size_t value_byte_count = 0;

  bool operator==(const TableShape&) const = default;
};

// Receives the table declarations of a function or of its shared state.
class TableSetup {
 public:
  using ExpiryHandler = std::function<void(detail::RawRow, Context&)>;
  using ExpiryPrefetcher = std::function<void(const std::uint8_t* row)>;
  using RowDescriber = std::function<void(const std::uint8_t* row, Time, Json& key, Json& value)>;

  struct Declaration {
    RawTable* table = nullptr;
    ExpiryHandler expiry_handler;
    ExpiryPrefetcher expiry_prefetcher;
    RowDescriber row_describer;
  };

  virtual ~TableSetup() = default;

  // Called by Table. The result is valid for the lifetime of the declaring object.
  virtual Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                                     std::size_t value_byte_count, Phase phase) = 0;

  // Called by the runtime before the declarations, with a cluster's tables in their order there.
  virtual void reserve_tables(std::span<const TableShape> /*shapes*/) {}

  // For a Function; see FunctionType::runs_previous_state_version. The runtime sets it.
  bool has_previous_state_version() const { return has_previous_state_version_; }
  void set_previous_state_version(bool is_previous) { has_previous_state_version_ = is_previous; }

 private:
  bool has_previous_state_version_ = false;
};

// Refers to a row until it is erased or the current callback returns. False if there is no row.
class RowHandle {
 public:
  RowHandle() = default;
  explicit RowHandle(detail::RawRow raw) : raw_(raw) {}

  explicit operator bool() const { return raw_.data != nullptr; }
  Time get_deadline() const { return detail::get_row_deadline(raw_.data); }

  // Extending a deadline is as cheap as any other assignment.
  void set_deadline(Time deadline) const {
    deadline = std::clamp(deadline, Time{}, kNever);
    if (deadline < get_deadline()) detail::reschedule_row(raw_, deadline);
    const auto flags = load_unaligned<std::uint64_t>(raw_.data) & ~detail::kDeadlineMask;
    store_unaligned(raw_.data,
                    flags | static_cast<std::uint64_t>(deadline.time_since_epoch().count()));
  }

  // Does not call the expiry handler.
  void erase() const { detail::erase_row(raw_); }

 protected:
  std::uint8_t* get_key_data() const { return raw_.data + detail::kWordBytes; }

 private:
  detail::RawRow raw_;
};

// A hash table whose rows expire. The runtime finds the words that changed and replicates them, so
// a function just assigns to a row. Key and value together hold at most 248 bytes.
//
// Declare the same tables for every configuration. Stored rows find theirs by its name and sizes.
template <PlainData Key, PlainData Value>
class Table {
  static constexpr std::size_t kKeyBytes = detail::round_up_to_words(sizeof(Key));
  static constexpr std::size_t kValueOffset = detail::kWordBytes + kKeyBytes;
  static constexpr std::size_t kRowBytes = kValueOffset + detail::round_up_to_words(sizeof(Value));
  static_assert(kRowBytes <= detail::kMaxRowBytes, "use BlobTable");
  static_assert(alignof(Key) <= detail::kWordBytes && alignof(Value) <= detail::kWordBytes);

 public:
  class Row : public RowHandle {
   public:
    Row() = default;
    explicit Row(detail::RawRow raw) : RowHandle(raw) {}

    Value* operator->() const { return reinterpret_cast<Value*>(get_key_data() + kKeyBytes); }
    Value& operator*() const { return *operator->(); }
    Key get_key() const { return load_unaligned<Key>(get_key_data()); }
  };

  Table(TableSetup& setup, std::string_view name, TableOptions options = {})
      : declaration_(setup.declare_table(name, sizeof(Key), sizeof(Value), options.phase)),
        table_(*declaration_.table),
        lookup_(detail::get_table_lookup(table_)),
        max_row_count_(options.max_row_count) {
    detail::set_deferred_expiry(table_, options.expiry == Expiry::kDeferred);
    if (options.is_durable) detail::mark_durable(table_);
  }

  [[gnu::always_inline]] Row find(const Key& key) {
    const PaddedKey padded = pad_key(key);
    std::uint8_t* row = lookup_.pages.get_recent_row(padded.back()).data;
    if (!has_key(row, padded, detail::kUsedFlag | detail::kOpenedFlag)) row = open_row(padded);
    return Row({&table_, row});
  }

  // Returns the value for reading, or null. Cheaper than find(). The pointer is valid until the
  // next call of find() or insert().
  [[gnu::always_inline]] const Value* peek(const Key& key) const {
    const PaddedKey padded = pad_key(key);
    const std::uint8_t* row = lookup_.pages.get_recent_row(padded.back()).data;
    if (!has_key(row, padded, detail::kUsedFlag)) row = search_index(padded);
    return row == nullptr ? nullptr : reinterpret_cast<const Value*>(row + kValueOffset);
  }

  // Adds a row with the value `Value{}`. Returns no row if the table is full. Throws
  // std::logic_error if `key` is present.
  Row insert(const Key& key, Time deadline = kNever) {
    if (peek(key) != nullptr)
      throw std::logic_error("Table::insert received a key that is present");
    return insert_absent(key, deadline);
  }

  // `deadline` applies only to a new row. Returns no row if `key` is absent and the table is full.
  [[gnu::always_inline]] Row find_or_insert(const Key& key, Time deadline = kNever) {
    const Row row = find(key);
    return row ? row : insert_absent(key, deadline);
  }

  // Has the row loaded into the CPU cache. Call it from a prefetch callback.
  [[gnu::always_inline]] void prefetch(const Key& key) const {
    lookup_.prefetch_list.add_hash(hash_key(pad_key(key)));
  }

  // Loads at once the rows passed to prefetch(), so that their cache misses overlap. It is for keys
  // that no prefetch callback could know.
  void load_prefetched_rows() const { detail::load_prefetched_rows(table_); }

  // Starts loading at once what insert() will read, so that the misses of two inserts overlap.
  void prepare_insert(const Key& key) const { lookup_.index.prefetch(hash_key(pad_key(key))); }

  std::size_t get_row_count() const { return lookup_.index.size(); }
  bool is_full() const { return get_row_count() >= max_row_count_; }

  // Sets the timer callback `void(Row, Context&)`. It runs when time reaches a row's deadline, in
  // (deadline, key) order and before any packet of that time; the context's time is the deadline.
  // With Expiry::kDeferred it runs later, and has the time of the progress record. The row is then
  // erased, unless the handler set a later deadline.
  template <typename Handler>
  void set_expiry_handler(Handler handler) {
    declaration_.expiry_handler = [handler](detail::RawRow raw, Context& context) {
      handler(Row(raw), context);
    };
  }

  // Sets `void(const Key&, const Value&)`, which runs shortly before a row's deadline and may call
  // prefetch() for the rows that the expiry handler will use. It affects only speed.
  template <typename Prefetcher>
  void set_expiry_prefetcher(Prefetcher prefetcher) {
    declaration_.expiry_prefetcher = [prefetcher](const std::uint8_t* row) {
      prefetcher(load_unaligned<Key>(row + detail::kWordBytes),
                 load_unaligned<Value>(row + kValueOffset));
    };
  }

  // Sets `Group(const Key&)`, which assigns each row to a group, such as its subscriber's HostId.
  // Group is an integer or an enumeration. `get_group` must capture nothing.
  template <typename GetGroup>
  void set_group_function(GetGroup get_group) {
    static_assert(std::is_empty_v<GetGroup>, "a row's group must depend only on its key");
    detail::set_group_function(table_, [get_group](const std::uint8_t* key) {
      return static_cast<std::uint64_t>(get_group(load_unaligned<Key>(key)));
    });
  }

  // Calls `void(Row)` for each row of `group`, in the order of the keys' bytes. `visit` may erase
  // any row, and must insert none in this table. An instance's first calls also scan two bytes for
  // each row, while they build an index in steps. Later calls read little more than the group.
  template <typename Group, typename Visitor>
  void visit_group(Group group, Visitor visit) {
    visit_groups(group, group, visit);
  }

  // Like visit_group, for the groups from `first` to `last`, such as the /64s of one subscriber. It
  // reads the groups that have their common leading bits, whatever the number of empty ones. An
  // instance's first call for each number of such bits reads every key once.
  template <typename Group, typename Visitor>
  void visit_groups(Group first, Group last, Visitor visit) {
    detail::visit_groups(table_, static_cast<std::uint64_t>(first),
                         static_cast<std::uint64_t>(last),
                         [&](detail::RawRow raw) { visit(Row(raw)); });
  }

  // Calls `void(Row)`, as visit_group does, for each row for which `bool(const Value&)` is true. It
  // reads the whole table, and the partition's packets wait meanwhile.
  template <typename Predicate, typename Visitor>
  void visit_rows_if(Predicate is_selected, Visitor visit) {
    detail::visit_rows_if(
        table_,
        [&](const std::uint8_t* row) {
          return is_selected(load_unaligned<Value>(row + kValueOffset));
        },
        [&](detail::RawRow raw) { visit(Row(raw)); });
  }

  // Calls `void(const Key&, const Value&, Time deadline)`, which must change no table, for the rows
  // in `slot_count` slots from `first_slot` on. Returns the slot of the next row, or UINT32_MAX. A
  // row keeps its slot, which is equal on every instance, so a scan can continue in later
  // callbacks.
  template <typename Visitor>
  std::uint32_t scan_slots(std::uint32_t first_slot, std::uint32_t slot_count,
                           Visitor visit) const {
    static_assert(kNoSlot == UINT32_MAX);
    std::uint32_t slot = detail::find_used_slot(table_, first_slot);
    for (; slot != kNoSlot && slot - first_slot < slot_count;
         slot = detail::find_used_slot(table_, slot + 1)) {
      ++lookup_.read_row_count;
      const std::uint8_t* row = lookup_.pages.locate_row(slot, kRowBytes);
      visit(load_unaligned<Key>(row + detail::kWordBytes),
            *reinterpret_cast<const Value*>(row + kValueOffset), detail::get_row_deadline(row));
    }
    return slot;
  }

  // Adds to the work of the current progress record; see kMaxWorkPerProgress. Every instance must
  // pass the same count.
  void charge_work(std::size_t work_count) { detail::charge_work(table_, work_count); }

  // Sets `void(const Key&, const Value&, Time now, Json& key, Json& value)`, which presents a row
  // in state listings. Rows of a table without a describer, and rows for which it leaves `key`
  // null, are not listed.
  template <typename Describer>
  void set_describer(Describer describer) {
    declaration_.row_describer = [describer](const std::uint8_t* row, Time now, Json& key,
                                             Json& value) {
      describer(load_unaligned<Key>(row + detail::kWordBytes),
                load_unaligned<Value>(row + kValueOffset), now, key, value);
    };
  }

 private:
  using PaddedKey = std::array<std::uint64_t, kKeyBytes / detail::kWordBytes>;

  static constexpr std::uint32_t kNoSlot = detail::SlotIndex::kNoSlot;

  static PaddedKey pad_key(const Key& key) {
    PaddedKey padded{};
    std::memcpy(padded.data(), &key, sizeof(Key));
    return padded;
  }

  std::uint32_t hash_key(const PaddedKey& key) const {
    return detail::hash_key(get_bytes(key), lookup_.hash_seed);
  }

  // Returns whether `row` has `key`, and all `flags` in its header.
  [[gnu::always_inline]] static bool has_key(const std::uint8_t* row, const PaddedKey& key,
                                             std::uint64_t flags) {
    std::uint64_t difference = ~load_unaligned<std::uint64_t>(row) & flags;
    for (std::size_t index = 0; index < key.size(); ++index) {
      difference |=
          key[index] ^ load_unaligned<std::uint64_t>(row + (index + 1) * detail::kWordBytes);
    }
    return difference == 0;
  }

  // Returns the row of `key`, which becomes the recent one, or null.
  [[gnu::noinline]] const std::uint8_t* search_index(PaddedKey key) const {
    ++lookup_.read_row_count;
    std::uint8_t* row = nullptr;
    const std::uint32_t slot = lookup_.index.find(hash_key(key), [&](std::uint32_t found) {
      row = lookup_.pages.locate_row(found, kRowBytes);
      return has_key(row, key, detail::kUsedFlag);
    });
    if (slot == kNoSlot) return nullptr;
    lookup_.pages.get_recent_row(key.back()) = {row, slot};
    return row;
  }

  // Returns the row of `key` for writing, or null.
  [[gnu::always_inline]] std::uint8_t* open_row(const PaddedKey& key) {
    const auto& recent = lookup_.pages.get_recent_row(key.back());
    if (!has_key(recent.data, key, detail::kUsedFlag) && search_index(key) == nullptr)
      return nullptr;
    return lookup_.open_row(table_, recent.slot);
  }

  [[gnu::noinline]] Row insert_absent(Key key, Time deadline) {
    if (is_full()) return Row();
    const PaddedKey padded = pad_key(key);
    const Row row(detail::insert_row(table_, get_bytes(padded).data(), hash_key(padded),
                                     std::clamp(deadline, Time{}, kNever)));
    *row = Value{};
    return row;
  }

  TableSetup::Declaration& declaration_;
  RawTable& table_;
  detail::TableLookup lookup_;
  std::uint32_t max_row_count_;
};

}  // namespace chainkeeper
