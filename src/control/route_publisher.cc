#include "control/route_publisher.h"

namespace chainkeeper {
namespace {

// A change goes to every store node, so a larger cluster gets changes less often.
constexpr Duration kChangeIntervalPerStore = 10ms;

}  // namespace

bool RoutePublisher::publish_routes(const ClusterView& view, CommandSender& sender,
                                    MonotonicTime now) {
  std::vector<GroupRoute> routes = observe_routes(view);
  bool is_published = routes == routes_;
  if (!is_published && now >= next_change_time_) {
    const std::uint64_t base_revision = store_message_.revision;
    std::vector<GroupRoute> changes;
    for (std::size_t position = 0; position < routes_.size(); ++position) {
      if (routes[position] != routes_[position]) changes.push_back(routes[position]);
    }
    routes_ = std::move(routes);
    encode_routes(view);
    change_message_ = {store_message_.revision, CommandSender::encode_message(UpdateRoutes{
                                                    view.get_cluster_id(), store_message_.revision,
                                                    std::move(changes), base_revision})};
    base_revision_ = base_revision;
    next_change_time_ = now + view.stores.size() * kChangeIntervalPerStore;
  }
  std::vector<std::uint32_t> instance_counts(view.spec.segments.size());
  std::ranges::transform(view.spec.segments, instance_counts.begin(), &SegmentSpec::instance_count);
  if (std::exchange(instance_counts_, instance_counts) != instance_counts) encode_routes(view);
  const auto publish = [&](const KnownNode& node, const RouteMessage& message) {
    if (node.report.routes_revision == message.revision) return;
    sender.send_encoded_command(node.id, message.revision, message.bytes);
    is_published = false;
  };
  for (const KnownNode* store : view.stores) {
    const bool has_base = base_revision_ != 0 && store->report.routes_revision == base_revision_;
    publish(*store, has_base ? change_message_ : store_message_);
  }
  for (const KnownNode* instance : view.instances) {
    const std::size_t segment =
        find_segment(view.spec.layout.segments, instance->report.segment).value_or(kUnknownSegment);
    if (segment < instance_messages_.size()) publish(*instance, instance_messages_[segment]);
  }
  return is_published;
}

RoutePublisher::RouteMessage RoutePublisher::make_message(const ClusterView& view,
                                                          std::vector<GroupRoute> routes,
                                                          std::uint32_t instance_count) {
  const std::uint64_t revision = hash_bytes(encode_to_bytes(routes).get_view()) + instance_count;
  return {revision, CommandSender::encode_message(
                        UpdateRoutes{view.get_cluster_id(), revision, std::move(routes),
                                     /*base_revision=*/0, instance_count})};
}

std::vector<GroupRoute> RoutePublisher::observe_routes(const ClusterView& view) const {
  std::vector<GroupRoute> routes;
  for (const GroupView& group : view.groups) {
    GroupRoute route{group.group};
    const auto origin = view.spec.origins.find(group.group);
    if (const ReplicaReport* report = group.find_newest_report()) {
      route.members = report->voters;
    } else if (origin != view.spec.origins.end()) {
      route.members = origin->second.voters;
    } else if (!routes_.empty()) {
      route.members = routes_[routes.size()].members;
    }
    std::ranges::sort(route.members);
    routes.push_back(std::move(route));
  }
  return routes;
}

void RoutePublisher::encode_routes(const ClusterView& view) {
  store_message_ = make_message(view, routes_);
  instance_messages_.clear();
  for (const SegmentConfig& segment : view.spec.layout.segments) {
    const auto functions = segment.select_functions(view.spec.layout.functions);
    std::vector<GroupRoute> shard_routes;
    for (const GroupRoute& route : routes_) {
      if (find_function_index(functions, route.group.function_id)) shard_routes.push_back(route);
    }
    instance_messages_.push_back(
        make_message(view, std::move(shard_routes),
                     view.spec.segments[instance_messages_.size()].instance_count));
  }
}

}  // namespace chainkeeper
