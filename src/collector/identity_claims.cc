#include "collector/identity_claims.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <tuple>

#include "collector/request_index.h"
#include "collector/sort_by_key.h"

namespace chainkeeper {
namespace {

using enum RequestTree::Order;

// The rounding of Acct-Session-Time, and the transit time of a request, date a session up to this
// much after its Start.
constexpr Duration kMaxStartUncertainty = std::chrono::milliseconds(2500);
// A packet gateway can date the last Interim-Update this much after the session's Stop.
constexpr Duration kMaxInterimLag = std::chrono::seconds(2);

bool is_same_session(const AccountingRecord& left, const AccountingRecord& right) {
  return left.session_id == right.session_id && left.is_reported == right.is_reported &&
         left.kind <= RequestKind::kStop && right.kind <= RequestKind::kStop &&
         are_compatible(left.client, right.client) && are_compatible(left.identity, right.identity);
}

Duration get_session_age(const AccountingRecord& request) {
  return request.session_time.value_or(Duration::zero());
}

// A request of the same second as a release may follow it.
Time get_order_time(const AccountingRecord& request) {
  return request.kind == RequestKind::kRelease
             ? std::chrono::floor<std::chrono::seconds>(request.stated)
             : request.stated;
}

// Returns whether the files have every request that can have overtaken `opener`.
bool has_preceding_requests(const AccountingRecord& opener) {
  const Time since = opener.is_reported ? opener.stamp_time
                                        : std::max(opener.earliest - kMaxInterimLag,
                                                   opener.latest - kMaxOrderedLateness);
  return opener.complete.start <= std::max(since, Time{});
}

// The requests with equal client, session ID and identity.
struct SessionGroup {
  std::vector<AccountingRecord*> requests;
  RequestTree openers;     // The Starts and Interim-Updates with the address.
  RequestTree departures;  // The others.
  std::vector<Time> stop_times;
  CompatibilityIndex::ItemIndexes same_session_indexes;  // Of groups, and includes this one.
};

// The requests with one identity that concern the other sessions of that person.
struct PersonGroup {
  const AttributeMap* identity = nullptr;
  RequestTree moves;  // Those with another address.
  RequestTree final_stops;
  RequestTree bearer_stops;  // They end no other session with an IMSI.
};

// The requests of one address, by the sessions that they can contradict.
class AddressRequests {
 public:
  AddressRequests(std::vector<AccountingRecord>& requests, const std::string& address);

  std::vector<SessionGroup> sessions;
  std::vector<PersonGroup> persons;
  std::vector<RequestTree> resets;  // One for each client.
  RequestTree users;                // Those that name the address or a part of it.
  CompatibilityIndex person_index;
  CompatibilityIndex reset_index;

 private:
  struct PointeeOrder {
    bool operator()(const AttributeMap* left, const AttributeMap* right) const {
      return *left < *right;
    }
  };

  void add_to_session(AccountingRecord& request, bool has_address);
  void add_to_person(const AccountingRecord& request, bool has_address);
  void set_session_end(const SessionGroup& group, AccountingRecord& request) const;

  CompatibilityIndex session_index_;
  std::map<std::tuple<const std::string&, const AttributeMap&, const AttributeMap&, bool>,
           std::size_t>
      session_indexes_;
  std::map<const AttributeMap*, std::size_t, PointeeOrder> person_indexes_;
};

AddressRequests::AddressRequests(std::vector<AccountingRecord>& requests,
                                 const std::string& address) {
  std::map<const AttributeMap*, std::size_t, PointeeOrder> reset_indexes;
  sessions.reserve(requests.size());
  for (AccountingRecord& request : requests) {
    const bool has_address = request.addresses.contains(address);
    if (has_address || request.is_overlapping) users.add_request(request);
    if (request.kind == RequestKind::kClientReset) {
      const auto [found, is_new] = reset_indexes.try_emplace(&request.client, resets.size());
      if (is_new) reset_index.add_item("", request.client);
      (is_new ? resets.emplace_back() : resets[found->second]).add_request(request);
    } else if (request.kind != RequestKind::kRelease) {
      add_to_session(request, has_address);
      add_to_person(request, has_address);
    }
  }
  for (SessionGroup& group : sessions) {
    std::ranges::sort(group.stop_times);
    const AccountingRecord& first = *group.requests.front();
    for (const std::size_t index : session_index_.find_items(first.session_id, first.identity)) {
      if (is_same_session(first, *sessions[index].requests.front()))
        group.same_session_indexes.push_back(index);
    }
  }
  for (const SessionGroup& group : sessions) {
    for (AccountingRecord* request : group.requests) set_session_end(group, *request);
  }
}

void AddressRequests::add_to_session(AccountingRecord& request, bool has_address) {
  const auto [found, is_new] = session_indexes_.try_emplace(
      {request.session_id, request.client, request.identity, request.is_reported}, sessions.size());
  if (is_new) session_index_.add_item(request.session_id, request.identity);
  SessionGroup& group = is_new ? sessions.emplace_back() : sessions[found->second];
  group.requests.push_back(&request);
  // A Start can precede the assignment of an address.
  if (request.kind == RequestKind::kStart && request.addresses.empty()) return;
  (has_address && request.shows_holder() ? group.openers : group.departures).add_request(request);
  if (request.kind == RequestKind::kStop && request.latest - request.stated <= kMaxOrderedLateness)
    group.stop_times.push_back(request.stated);
}

void AddressRequests::add_to_person(const AccountingRecord& request, bool has_address) {
  const bool is_elsewhere = !has_address && !request.addresses.empty();
  if (request.identity.empty() || (!is_elsewhere && request.kind != RequestKind::kStop)) return;
  const auto [found, is_new] = person_indexes_.try_emplace(&request.identity, persons.size());
  if (is_new) {
    person_index.add_item("", request.identity);
    persons.push_back({&request.identity});
  }
  PersonGroup& person = persons[found->second];
  const bool is_final = request.is_last_bearer || !request.identity.contains("imsi");
  (is_elsewhere ? person.moves
   : is_final   ? person.final_stops
                : person.bearer_stops)
      .add_request(request);
}

void AddressRequests::set_session_end(const SessionGroup& group, AccountingRecord& request) const {
  const Time first_time =
      request.stated - (request.kind == RequestKind::kInterim ? kMaxInterimLag : Duration::zero());
  const bool is_own_end = request.kind == RequestKind::kStop &&
                          std::ranges::binary_search(group.stop_times, first_time);
  request.session_end = is_own_end ? first_time : kNever;
  if (is_own_end) return;
  for (const std::size_t index : group.same_session_indexes) {
    const std::vector<Time>& times = sessions[index].stop_times;
    const auto stop = std::ranges::lower_bound(times, first_time);
    if (stop != times.end()) request.session_end = std::min(request.session_end, *stop);
  }
}

// How a request that contradicts a session is related to it.
enum class Relation : std::uint8_t { kOtherPerson, kClient, kPerson, kSession };

// The requests that concern one session on one address.
class SessionEvidence {
 public:
  SessionEvidence(const SessionGroup& group, AddressRequests& requests)
      : session_(*group.requests.front()), group_(group), requests_(requests) {
    for (const std::size_t index : requests.person_index.find_items("", session_.identity)) {
      if (is_same_person(session_.identity, *requests.persons[index].identity))
        persons_.push_back(&requests.persons[index]);
    }
    reset_indexes_ = requests.reset_index.find_items("", session_.client);
  }

  // Returns the time for which `closer` and an earlier request enclose the holder. Without
  // `is_exclusive`, other people can have the address too.
  IdentityInterval find_proof(const AccountingRecord& closer, bool is_exclusive) const {
    if (!closer.has_unique_id && (!closer.session_time || closer.identity.empty())) return {};
    // With a reused ID, `closer` shows nothing about the time before its own session.
    const Duration age = get_session_age(closer);
    const TimeInterval start = closer.has_unique_id
                                   ? TimeInterval{Time{}, Time{}}
                                   : TimeInterval{closer.earliest - age - kSessionTimeError,
                                                  closer.latest - age + kSessionTimeError};
    if (start.end >= closer.earliest || closer.complete.is_empty()) return {};
    const Time barrier = find_barrier(closer, is_exclusive);
    const AccountingRecord* first = find_opener(closer, barrier, start.start);
    if (first == nullptr) return {};
    AttributeMap identity = closer.has_unique_id ? closer.identity : AttributeMap{};
    for (const auto& attribute : first->identity) {
      if (closer.has_unique_id || closer.identity.contains(attribute.first))
        identity.insert(attribute);
    }
    const Time since = std::max(first->latest, start.end);
    return {{since, closer.earliest},
            Evidence::kProven,
            std::move(identity),
            /*confirmed_until=*/{},
            since - first->latest <= kMaxStartUncertainty ? first->latest : since};
  }

  // Returns the time from `opener` until the first one at which a request may show its end.
  IdentityInterval find_presumption(const AccountingRecord& opener) const {
    if (opener.identity.empty() || !has_preceding_requests(opener)) return {};
    Time end = opener.complete.end;
    const auto search = [&](const RequestTree& tree, Relation relation) {
      tree.search_requests(
          kOldestFirst,
          [&](const RequestBounds& bounds) {
            return end > opener.latest && may_follow(bounds, relation, opener) &&
                   bound_end(bounds, relation, opener) < end && may_contradict(bounds, relation);
          },
          [&](const AccountingRecord& request) {
            const Time request_end = date_end(request, relation, opener);
            if (request_end < end && may_follow(request, relation, opener) &&
                has_relation(request, relation)) {
              end = request_end;
            }
          });
    };
    visit_contradictions(search);
    for (const PersonGroup* person : persons_) {
      search(person->final_stops, Relation::kPerson);
      if (session_.is_reported || !session_.identity.contains("imsi"))
        search(person->bearer_stops, Relation::kPerson);
    }
    return {{opener.latest, end},
            opener.is_reported ? Evidence::kReported : Evidence::kUnconfirmed,
            opener.identity,
            std::min(opener.stated, opener.latest),
            opener.latest};
  }

 private:
  // Calls `void(const RequestTree&, Relation)` for the requests that show, if they follow one of
  // the session, that it has left the address. It omits the Stops of the person's other sessions on
  // this address, which a reconnect can overtake.
  void visit_contradictions(const auto& visit) const {
    for (const std::size_t index : group_.same_session_indexes)
      visit(requests_.sessions[index].departures, Relation::kSession);
    visit(requests_.users, Relation::kOtherPerson);
    for (const PersonGroup* person : persons_) visit(person->moves, Relation::kPerson);
    for (const std::size_t index : reset_indexes_)
      visit(requests_.resets[index], Relation::kClient);
  }

  // `request` is from a tree that visit_contradictions passes with `relation`.
  bool has_relation(const AccountingRecord& request, Relation relation) const {
    if (relation == Relation::kSession || relation == Relation::kClient) return true;
    return !is_same_session(session_, request) &&
           (relation == Relation::kPerson || !is_same_person(session_.identity, request.identity));
  }

  bool may_contradict(const RequestBounds& bounds, Relation relation) const {
    return relation != Relation::kOtherPerson || !bounds.has_only_person(session_.identity);
  }

  // Returns the time of the last contradiction before `closer`.
  Time find_barrier(const AccountingRecord& closer, bool is_exclusive) const {
    Time barrier;
    visit_contradictions([&](const RequestTree& tree, Relation relation) {
      if (relation == Relation::kOtherPerson && !is_exclusive) return;
      // The order time of a release is up to a second before `stated`.
      const Time last_time =
          closer.stated + kSessionTimeError +
          (relation == Relation::kSession ? closer.max_unstated_delay : Duration::zero());
      tree.search_requests(
          kNewestFirst,
          [&](const RequestBounds& bounds) {
            return bounds.min_stated <= last_time && bounds.max_stated > barrier &&
                   may_contradict(bounds, relation);
          },
          [&](const AccountingRecord& request) {
            const bool is_earlier =
                get_order_time(request) < closer.stated ||
                (relation == Relation::kSession && precedes_by_session_time(request, closer));
            if (is_earlier && get_order_time(request) > barrier && has_relation(request, relation))
              barrier = get_order_time(request);
          });
    });
    return barrier;
  }

  // Returns the latest time of the undated `request`, according to another one of its session.
  static Time date_by_session_time(const AccountingRecord& request, const AccountingRecord& other) {
    return other.stated - get_session_age(other) + get_session_age(request) + kSessionTimeError;
  }

  static bool has_session_age(const AccountingRecord& request) {
    return request.session_time || request.kind == RequestKind::kStart;
  }

  // Returns whether `request` is undated, and `other` may have overtaken it. Another session with
  // the same ID implies an impossible time.
  static bool precedes_by_session_time(const AccountingRecord& request,
                                       const AccountingRecord& other) {
    return !request.timestamp && has_session_age(request) && other.session_time &&
           get_session_age(request) <= *other.session_time && request.kind != RequestKind::kStop &&
           date_by_session_time(request, other) >= request.earliest;
  }

  // Returns whether the session's move to another address has overtaken the undated `opener`.
  bool is_overtaken(const AccountingRecord& opener) const {
    bool is_found = false;
    for (const std::size_t index : group_.same_session_indexes) {
      requests_.sessions[index].departures.search_requests(
          kNewestFirst,
          [&](const RequestBounds& bounds) {
            return !is_found && bounds.min_stated <= opener.stated &&
                   bounds.max_stated >= opener.earliest;
          },
          [&](const AccountingRecord& request) {
            is_found |= request.kind == RequestKind::kInterim && request.stated <= opener.stated &&
                        precedes_by_session_time(opener, request);
          });
    }
    return is_found;
  }

  // Returns the first opener after `barrier` and `start` from which the files are complete until
  // `closer`, or null.
  const AccountingRecord* find_opener(const AccountingRecord& closer, Time barrier,
                                      Time start) const {
    const AccountingRecord* first = nullptr;
    const auto get_limit = [&] { return first != nullptr ? first->latest : closer.earliest; };
    const Time min_stated = std::max(barrier, start);
    const auto is_late = [&](const AccountingRecord& opener) {
      return !opener.timestamp && ((precedes_by_session_time(opener, closer) &&
                                    date_by_session_time(opener, closer) < barrier) ||
                                   is_overtaken(opener));
    };
    for (const std::size_t index : group_.same_session_indexes) {
      requests_.sessions[index].openers.search_requests(
          kOldestFirst,
          [&](const RequestBounds& bounds) {
            return bounds.max_stated >= min_stated && bounds.min_latest < get_limit() &&
                   bounds.max_latest >= closer.complete.start;
          },
          [&](const AccountingRecord& opener) {
            if (opener.stated >= min_stated && opener.latest < get_limit() &&
                opener.complete == closer.complete && has_preceding_requests(opener) &&
                !is_late(opener)) {
              first = &opener;
            }
          });
    }
    return first;
  }

  // Returns the earliest time of a Stop of its own session that can follow `opener`.
  static Time get_first_stop_time(const AccountingRecord& opener) {
    if (opener.kind != RequestKind::kInterim) return kNever;
    return opener.stated -
           std::max(get_session_age(opener) - kSessionTimeError, opener.max_unstated_delay);
  }

  static bool may_follow(const AccountingRecord& request, Relation relation,
                         const AccountingRecord& opener) {
    if (request.kind > RequestKind::kStop)
      return request.latest >= opener.latest || get_order_time(request) > opener.stated;
    if (relation == Relation::kOtherPerson && request.session_end <= opener.stated) return false;
    if (relation == Relation::kSession && request.kind == RequestKind::kStop &&
        get_first_stop_time(opener) <= request.stated) {
      return true;
    }
    // A later arrival counts too, since the client's clock may have been set back.
    if (request.timestamp && opener.timestamp)
      return request.stated >= opener.stated || request.latest >= opener.latest;
    return request.latest >= (opener.timestamp ? opener.stated : opener.earliest);
  }

  // It is true if the other overload is for any of the requests.
  static bool may_follow(const RequestBounds& bounds, Relation relation,
                         const AccountingRecord& opener) {
    if (relation == Relation::kOtherPerson && bounds.max_session_end <= opener.stated) return false;
    return bounds.max_stated >= opener.stated || bounds.max_undated_latest >= opener.stated ||
           bounds.max_latest >= (opener.timestamp ? opener.latest : opener.earliest) ||
           (relation == Relation::kSession && get_first_stop_time(opener) <= bounds.max_stated);
  }

  static Time date_end(const AccountingRecord& request, Relation relation,
                       const AccountingRecord& opener) {
    if (!request.session_time) return request.stated;
    if (relation <= Relation::kClient)
      return request.stated - *request.session_time - kSessionTimeError;
    if (relation == Relation::kPerson || request.timestamp) return request.stated;
    // The session's age shows that an undated request was repeated unchanged.
    return std::min(request.stated, opener.latest - get_session_age(opener) +
                                        *request.session_time + kSessionTimeError);
  }

  // Returns a lower bound of date_end.
  static Time bound_end(const RequestBounds& bounds, Relation relation,
                        const AccountingRecord& opener) {
    if (relation <= Relation::kClient) return bounds.min_session_start - kSessionTimeError;
    if (relation == Relation::kPerson) return bounds.min_stated;
    return std::min(bounds.min_stated, opener.latest - get_session_age(opener) +
                                           bounds.min_undated_session_time + kSessionTimeError);
  }

  const AccountingRecord& session_;
  const SessionGroup& group_;
  const AddressRequests& requests_;
  absl::InlinedVector<const PersonGroup*, 2> persons_;
  CompatibilityIndex::ItemIndexes reset_indexes_;
};

std::vector<IdentityInterval> merge_claims(std::vector<IdentityInterval> claims) {
  sort_by_key(claims, [](const IdentityInterval& claim) {
    return std::tie(claim.evidence, claim.identity, claim.start);
  });
  std::vector<IdentityInterval> merged;
  merged.reserve(claims.size());
  for (IdentityInterval& claim : claims) {
    if (!merged.empty() && merged.back().evidence == claim.evidence &&
        merged.back().identity == claim.identity && merged.back().end >= claim.start) {
      merged.back().end = std::max(merged.back().end, claim.end);
    } else {
      merged.push_back(std::move(claim));
    }
  }
  return merged;
}

std::optional<Time> find_predecessor_end(const RequestTree& users, const IdentityInterval& claim) {
  std::optional<Time> end;
  users.search_requests(
      kNewestFirst,
      [&](const RequestBounds& bounds) {
        return !end && bounds.min_latest <= claim.held_since &&
               !bounds.has_only_person(claim.identity);
      },
      [&](const AccountingRecord& request) {
        if (!end && request.latest <= claim.held_since &&
            !is_same_person(request.identity, claim.identity)) {
          end = request.kind == RequestKind::kStop ? request.latest : kNever;
        }
      });
  return end;
}

void append_session_claims(const SessionGroup& group, AddressRequests& requests,
                           const std::string& address, std::vector<IdentityInterval>& claims) {
  const auto add_claim = [&](IdentityInterval claim) {
    if (!claim.is_empty() && !claim.identity.empty()) claims.push_back(std::move(claim));
  };
  const SessionEvidence evidence(group, requests);
  for (const AccountingRecord* request : group.requests) {
    if (!request->addresses.contains(address)) continue;
    if (request->shows_holder()) add_claim(evidence.find_presumption(*request));
    if (request->kind == RequestKind::kStart) continue;
    const IdentityInterval proof = evidence.find_proof(*request, /*is_exclusive=*/true);
    add_claim(proof);
    if (!request->may_name_part) continue;
    // A session that outlasts another person's request may share the prefix with that person.
    IdentityInterval shared = evidence.find_proof(*request, /*is_exclusive=*/false);
    if (!proof.identity.empty()) shared.end = std::min(shared.end, proof.start);
    shared.evidence = Evidence::kDisputed;
    add_claim(std::move(shared));
  }
}

}  // namespace

std::vector<IdentityInterval> list_identity_claims(std::vector<AccountingRecord>& requests,
                                                   const std::string& address) {
  AddressRequests indexed(requests, address);
  std::vector<IdentityInterval> claims;
  claims.reserve(requests.size());
  for (const SessionGroup& group : indexed.sessions)
    append_session_claims(group, indexed, address, claims);
  claims = merge_claims(std::move(claims));
  for (IdentityInterval& claim : claims)
    claim.predecessor_end = find_predecessor_end(indexed.users, claim);
  return claims;
}

}  // namespace chainkeeper
