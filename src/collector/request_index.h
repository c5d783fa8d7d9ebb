// Searches among the requests of one address, so that a look-up's time is not quadratic in them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "collector/accounting_record.h"

namespace chainkeeper {

// The extreme values of some requests.
struct RequestBounds {
  static constexpr std::size_t kMaxIdentityCount = 4;

  Time min_latest = kNever;
  Time max_latest;
  Time max_undated_latest;  // Of those without Event-Timestamp.
  Time min_stated = kNever;
  Time max_stated;
  Time min_session_start = kNever;  // `stated` minus Acct-Session-Time.
  Time max_session_end;
  Duration min_undated_session_time = kNever.time_since_epoch();
  // The distinct ones, of which it keeps one more than kMaxIdentityCount.
  absl::InlinedVector<const AttributeMap*, kMaxIdentityCount + 1> identities;

  // Returns true only if each request is of the person with `identity`.
  bool has_only_person(const AttributeMap& identity) const;
};

// A binary tree of RequestBounds over requests in stamp order.
class RequestTree {
 public:
  enum class Order : std::uint8_t { kOldestFirst, kNewestFirst };
  using Filter = absl::FunctionRef<bool(const RequestBounds&)>;
  using Visitor = absl::FunctionRef<void(const AccountingRecord&)>;

  // `request` must outlive the tree, and must precede the first search.
  void add_request(const AccountingRecord& request) { requests_.push_back(&request); }

  // Visits at least each request whose enclosing bounds all pass `may_match`, which can become
  // stricter during the search.
  void search_requests(Order order, Filter may_match, Visitor visit) const;

 private:
  struct Node {
    std::size_t index = 0;
    std::size_t first = 0;
    std::size_t end = 0;
  };

  void build_node(const Node& node) const;
  void search_node(const Node& node, Order order, Filter may_match, Visitor visit) const;

  std::vector<const AccountingRecord*> requests_;
  mutable std::vector<RequestBounds> bounds_;  // By node. The first search builds them.
};

// Finds the items whose attributes are compatible with given ones, within one scope.
class CompatibilityIndex {
 public:
  using ItemIndexes = absl::InlinedVector<std::size_t, 2>;

  // The arguments must outlive the index, and must precede the first search. Items are numbered
  // from 0.
  void add_item(std::string_view scope, const AttributeMap& attributes);

  ItemIndexes find_items(std::string_view scope, const AttributeMap& attributes);

 private:
  using Names = absl::InlinedVector<std::string_view, 4>;

  struct Item {
    std::size_t index = 0;
    std::string_view scope;
    const AttributeMap* attributes = nullptr;
  };

  // The items with one set of attribute names.
  struct Shape {
    std::vector<Item> items;
    // By the names that a search has had in common with them, and then by their values.
    std::map<Names, absl::flat_hash_map<std::string, ItemIndexes>> tables;
  };

  static std::string make_key(std::string_view scope, const AttributeMap& attributes,
                              const Names& names);

  std::map<Names, Shape> shapes_;
  std::size_t item_count_ = 0;
};

}  // namespace chainkeeper
