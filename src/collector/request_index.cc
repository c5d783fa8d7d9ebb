#include "collector/request_index.h"

#include <bit>

#include <absl/strings/str_cat.h>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxLeafRequestCount = 4;

RequestBounds make_request_bounds(const AccountingRecord& request) {
  RequestBounds bounds{
      .min_latest = request.latest,
      .max_latest = request.latest,
      .max_undated_latest = request.timestamp ? Time{} : request.latest,
      .min_stated = request.stated,
      .max_stated = request.stated,
      .min_session_start = request.stated - request.session_time.value_or(Duration::zero()),
      .max_session_end = request.session_end,
      .identities = {&request.identity}};
  if (!request.timestamp && request.session_time)
    bounds.min_undated_session_time = *request.session_time;
  return bounds;
}

void extend_bounds(RequestBounds& bounds, const RequestBounds& other) {
  bounds.min_latest = std::min(bounds.min_latest, other.min_latest);
  bounds.max_latest = std::max(bounds.max_latest, other.max_latest);
  bounds.max_undated_latest = std::max(bounds.max_undated_latest, other.max_undated_latest);
  bounds.min_stated = std::min(bounds.min_stated, other.min_stated);
  bounds.max_stated = std::max(bounds.max_stated, other.max_stated);
  bounds.min_session_start = std::min(bounds.min_session_start, other.min_session_start);
  bounds.max_session_end = std::max(bounds.max_session_end, other.max_session_end);
  bounds.min_undated_session_time =
      std::min(bounds.min_undated_session_time, other.min_undated_session_time);
  for (const AttributeMap* identity : other.identities) {
    const auto is_equal = [&](const AttributeMap* known) { return *known == *identity; };
    if (bounds.identities.size() <= RequestBounds::kMaxIdentityCount &&
        std::ranges::none_of(bounds.identities, is_equal)) {
      bounds.identities.push_back(identity);
    }
  }
}

}  // namespace

bool RequestBounds::has_only_person(const AttributeMap& identity) const {
  return identities.size() <= kMaxIdentityCount &&
         std::ranges::all_of(identities, [&](const AttributeMap* other) {
           return is_same_person(identity, *other);
         });
}

void RequestTree::search_requests(Order order, Filter may_match, Visitor visit) const {
  const Node root{1, 0, requests_.size()};
  if (bounds_.empty() && requests_.size() > kMaxLeafRequestCount) {
    bounds_.resize(2 * std::bit_ceil(requests_.size() / kMaxLeafRequestCount + 1));
    build_node(root);
  }
  search_node(root, order, may_match, visit);
}

void RequestTree::build_node(const Node& node) const {
  RequestBounds& bounds = bounds_.at(node.index);
  if (node.end - node.first <= kMaxLeafRequestCount) {
    for (std::size_t index = node.first; index < node.end; ++index)
      extend_bounds(bounds, make_request_bounds(*requests_[index]));
    return;
  }
  const std::size_t middle = (node.first + node.end) / 2;
  for (const Node& child :
       {Node{2 * node.index, node.first, middle}, Node{2 * node.index + 1, middle, node.end}}) {
    build_node(child);
    extend_bounds(bounds, bounds_[child.index]);
  }
}

void RequestTree::search_node(const Node& node, Order order, Filter may_match,
                              Visitor visit) const {
  if (!bounds_.empty() && !may_match(bounds_[node.index])) return;
  const bool is_reversed = order == Order::kNewestFirst;
  if (node.end - node.first <= kMaxLeafRequestCount) {
    for (std::size_t offset = 0; offset < node.end - node.first; ++offset)
      visit(*requests_[is_reversed ? node.end - 1 - offset : node.first + offset]);
    return;
  }
  const std::size_t middle = (node.first + node.end) / 2;
  const Node older{2 * node.index, node.first, middle};
  const Node newer{2 * node.index + 1, middle, node.end};
  search_node(is_reversed ? newer : older, order, may_match, visit);
  search_node(is_reversed ? older : newer, order, may_match, visit);
}

void CompatibilityIndex::add_item(std::string_view scope, const AttributeMap& attributes) {
  Names names;
  for (const auto& [name, value] : attributes) names.push_back(name);
  shapes_[names].items.push_back({item_count_++, scope, &attributes});
}

CompatibilityIndex::ItemIndexes CompatibilityIndex::find_items(std::string_view scope,
                                                               const AttributeMap& attributes) {
  ItemIndexes indexes;
  for (auto& [names, shape] : shapes_) {
    Names common_names;
    std::ranges::copy_if(names, std::back_inserter(common_names),
                         [&](std::string_view name) { return attributes.contains(name); });
    const auto [table, is_new] = shape.tables.try_emplace(common_names);
    if (is_new) {
      for (const Item& item : shape.items)
        table->second[make_key(item.scope, *item.attributes, common_names)].push_back(item.index);
    }
    const auto found = table->second.find(make_key(scope, attributes, common_names));
    if (found != table->second.end())
      indexes.insert(indexes.end(), found->second.begin(), found->second.end());
  }
  return indexes;
}

std::string CompatibilityIndex::make_key(std::string_view scope, const AttributeMap& attributes,
                                         const Names& names) {
  std::string key;
  for (const std::string_view name : names) {
    const std::string& value = attributes.find(name)->second;
    absl::StrAppend(&key, value.size(), ":", value);
  }
  return key.append(scope);
}

}  // namespace chainkeeper
