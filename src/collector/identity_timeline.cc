#include "collector/identity_timeline.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

namespace chainkeeper {
namespace {

using Requests = std::vector<const AccountingRecord*>;

// Acct-Session-Time is the difference of two times that are rounded down.
constexpr Duration kSessionTimeError = std::chrono::seconds(1);
// That rounding, and the transit time of a request, date a session up to this much after its Start.
constexpr Duration kMaxStartUncertainty = std::chrono::milliseconds(2500);
// A packet gateway can date the last Interim-Update this much after the session's Stop.
constexpr Duration kMaxInterimLag = std::chrono::seconds(2);
// An older timestamp may show a clock that was set back, so it orders no two sessions.
constexpr Duration kMaxOrderedLateness = std::chrono::seconds(300);

// The requests with equal client, session ID and identity.
using SessionKey = std::tuple<const std::string&, const AttributeMap&, const AttributeMap&, bool>;

bool is_same_session(const AccountingRecord& left, const AccountingRecord& right) {
  return left.session_id == right.session_id && left.is_reported == right.is_reported &&
         left.kind <= RequestKind::kStop && right.kind <= RequestKind::kStop &&
         are_compatible(left.client, right.client) && are_compatible(left.identity, right.identity);
}

// A request that shows, if it follows one of a session, that the session has left the address.
struct Contradiction {
  const AccountingRecord* request = nullptr;
  bool is_of_session = false;
  bool is_of_person = false;
  Time session_end = kNever;  // The Stop of another person's session, if it has one.
};

// The requests that concern one session on one address.
class SessionEvidence {
 public:
  SessionEvidence(const AccountingRecord& session, const std::string& address)
      : session_(session), address_(address) {}

  // `group` has one SessionKey.
  void add_requests(const Requests& group, const std::map<const AccountingRecord*, Time>& ends) {
    const AccountingRecord& other = *group.front();
    const bool is_of_session = is_same_session(session_, other);
    const bool is_of_person = is_of_session || is_same_person(session_.identity, other.identity);
    const bool is_bearer = is_of_person && !is_of_session && !session_.is_reported &&
                           session_.identity.contains("imsi") && other.identity.contains("imsi");
    for (const AccountingRecord* request : group) {
      const bool has_address = request->addresses.contains(address_);
      if (is_of_session && has_address && request->shows_holder()) openers_.push_back(request);
      const bool is_elsewhere = !has_address && !request->addresses.empty();
      const bool ends_person = request->kind == RequestKind::kStop &&
                               (is_of_session || !is_bearer || request->is_last_bearer);
      if (request->kind == RequestKind::kClientReset
              ? are_compatible(session_.client, request->client)
              : (is_of_person ? is_elsewhere || ends_person : has_address)) {
        const auto end = is_of_person ? ends.end() : ends.find(request);
        contradictions_.push_back(
            {request, is_of_session, is_of_person, end == ends.end() ? kNever : end->second});
      }
    }
  }

  // Returns the time for which `closer` and an earlier request enclose the holder.
  IdentityInterval find_proof(const AccountingRecord& closer) const {
    if (!closer.session_time && !closer.has_unique_id) return {};
    Time barrier;
    for (const auto& [request, is_of_session, is_of_person, session_end] : contradictions_) {
      // Another session's Stop is often late, and a Start has preceded it.
      if (request->kind == RequestKind::kStop && !is_of_session) continue;
      if (get_order_time(*request) < closer.stated)
        barrier = std::max(barrier, get_order_time(*request));
    }
    // With a reused ID, `closer` shows nothing about the time before its own session.
    const Duration age = closer.session_time.value_or(Duration::zero());
    const TimeInterval start = closer.has_unique_id
                                   ? TimeInterval{Time{}, Time{}}
                                   : TimeInterval{closer.earliest - age - kSessionTimeError,
                                                  closer.latest - age + kSessionTimeError};
    const AccountingRecord* first = nullptr;
    for (const AccountingRecord* opener : openers_) {
      if (opener->stated >= barrier && opener->stated >= start.start &&
          (first == nullptr || opener->latest < first->latest)) {
        first = opener;
      }
    }
    if (first == nullptr) return {};
    AttributeMap identity = first->identity;
    if (closer.has_unique_id) identity.insert(closer.identity.begin(), closer.identity.end());
    std::erase_if(identity, [&](const auto& attribute) {
      return !closer.has_unique_id && !closer.identity.contains(attribute.first);
    });
    const Time since = std::max(first->latest, start.end);
    return {{since, closer.earliest},
            Evidence::kProven,
            identity,
            /*confirmed_until=*/{},
            since - first->latest <= kMaxStartUncertainty ? first->latest : since};
  }

  // Returns the time from `opener` until the first one at which a request may show its end.
  IdentityInterval find_presumption(const AccountingRecord& opener) const {
    Time end = kNever;
    for (const Contradiction& contradiction : contradictions_) {
      if (may_follow(contradiction, opener)) end = std::min(end, date_end(contradiction, opener));
    }
    return {{opener.latest, end},
            opener.is_reported ? Evidence::kReported : Evidence::kUnconfirmed,
            opener.identity,
            std::min(opener.stated, opener.latest),
            opener.latest};
  }

 private:
  // A request of the same second as a release may follow it.
  static Time get_order_time(const AccountingRecord& request) {
    return request.kind == RequestKind::kRelease
               ? std::chrono::floor<std::chrono::seconds>(request.stated)
               : request.stated;
  }

  static bool may_follow(const Contradiction& contradiction, const AccountingRecord& opener) {
    const AccountingRecord& request = *contradiction.request;
    if (request.kind > RequestKind::kStop)
      return request.latest >= opener.latest || get_order_time(request) > opener.stated;
    if (contradiction.session_end <= opener.stated) return false;
    if (contradiction.is_of_session && request.kind == RequestKind::kStop &&
        opener.kind == RequestKind::kInterim) {
      const Duration age = opener.session_time.value_or(Duration::zero()) - kSessionTimeError;
      if (opener.stated - std::max(age, opener.max_unstated_delay) <= request.stated) return true;
    }
    // A later arrival counts too, since the client's clock may have been set back.
    if (request.timestamp && opener.timestamp)
      return request.stated >= opener.stated || request.latest >= opener.latest;
    return request.latest >= (opener.timestamp ? opener.stated : opener.earliest);
  }

  static Time date_end(const Contradiction& contradiction, const AccountingRecord& opener) {
    const AccountingRecord& request = *contradiction.request;
    if (!request.session_time) return request.stated;
    if (!contradiction.is_of_person)
      return request.stated - *request.session_time - kSessionTimeError;
    if (!contradiction.is_of_session || request.timestamp) return request.stated;
    // The session's age shows that an undated request was repeated unchanged.
    return std::min(request.stated, opener.latest - opener.session_time.value_or(Duration::zero()) +
                                        *request.session_time + kSessionTimeError);
  }

  const AccountingRecord& session_;
  const std::string& address_;
  Requests openers_;  // The session's Starts and Interim-Updates with the address.
  std::vector<Contradiction> contradictions_;
};

// Returns, for each request of a stopped session, the time of its Stop.
std::map<const AccountingRecord*, Time> find_session_ends(
    const std::vector<AccountingRecord>& requests) {
  std::multimap<std::string_view, const AccountingRecord*> stops;
  for (const AccountingRecord& stop : requests) {
    if (stop.kind == RequestKind::kStop && stop.latest - stop.stated <= kMaxOrderedLateness)
      stops.emplace(stop.session_id, &stop);
  }
  std::map<const AccountingRecord*, Time> ends;
  for (const AccountingRecord& request : requests) {
    const Duration lag = request.kind == RequestKind::kInterim ? kMaxInterimLag : Duration::zero();
    const auto [first, last] = stops.equal_range(request.session_id);
    for (const auto& [id, stop] : std::ranges::subrange(first, last)) {
      if (stop->stated + lag < request.stated || !is_same_session(*stop, request)) continue;
      Time& end = ends.try_emplace(&request, kNever).first->second;
      end = std::min(end, stop->stated);
    }
  }
  return ends;
}

std::vector<IdentityInterval> merge_claims(std::vector<IdentityInterval> claims) {
  std::erase_if(claims, [](const IdentityInterval& claim) {
    return claim.identity.empty() || claim.start >= claim.end;
  });
  std::ranges::sort(claims, {}, [](const IdentityInterval& claim) {
    return std::tie(claim.evidence, claim.identity, claim.start);
  });
  std::vector<IdentityInterval> merged;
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

IdentityInterval select_identity(const std::vector<const IdentityInterval*>& claims) {
  IdentityInterval selected;
  for (const IdentityInterval* claim : claims)
    selected.evidence = std::max(selected.evidence, claim->evidence);
  for (const IdentityInterval* claim : claims) {
    if (claim->evidence != selected.evidence) continue;
    if (!selected.identity.empty() && !is_same_person(selected.identity, claim->identity))
      return {};
    selected.identity.insert(claim->identity.begin(), claim->identity.end());
    selected.confirmed_until = std::max(selected.confirmed_until, claim->confirmed_until);
  }
  return selected;
}

}  // namespace

std::vector<IdentityInterval> list_identity_claims(const std::vector<AccountingRecord>& requests,
                                                   const std::string& address) {
  std::map<SessionKey, Requests> groups;
  for (const AccountingRecord& request : requests) {
    groups[{request.session_id, request.client, request.identity, request.is_reported}].push_back(
        &request);
  }
  const std::map<const AccountingRecord*, Time> ends = find_session_ends(requests);
  std::vector<IdentityInterval> claims;
  for (const auto& [key, group] : groups) {
    SessionEvidence evidence(*group.front(), address);
    for (const auto& [other_key, other_group] : groups) evidence.add_requests(other_group, ends);
    for (const AccountingRecord* request : group) {
      if (request->kind > RequestKind::kStop || !request->addresses.contains(address)) continue;
      if (request->shows_holder()) claims.push_back(evidence.find_presumption(*request));
      if (request->kind != RequestKind::kStart) claims.push_back(evidence.find_proof(*request));
    }
  }
  return merge_claims(std::move(claims));
}

std::vector<IdentityInterval> resolve_claims(const std::vector<IdentityInterval>& claims) {
  std::map<Time, std::vector<const IdentityInterval*>> starts{{Time{}, {}}, {kNever, {}}};
  for (const IdentityInterval& claim : claims) {
    if (claim.start >= claim.end) continue;
    starts[claim.start].push_back(&claim);
    starts.try_emplace(claim.end);
  }
  std::vector<IdentityInterval> intervals;
  std::vector<const IdentityInterval*> active;
  for (auto point = starts.begin(); point->first < kNever; ++point) {
    std::ranges::copy(point->second, std::back_inserter(active));
    std::erase_if(active, [&](const auto* claim) { return claim->end <= point->first; });
    IdentityInterval interval = select_identity(active);
    interval.start = point->first;
    interval.end = std::next(point)->first;
    IdentityInterval* last = intervals.empty() ? nullptr : &intervals.back();
    if (last != nullptr && last->evidence == interval.evidence &&
        last->identity == interval.identity) {
      last->end = interval.end;
      continue;
    }
    if (last != nullptr && last->evidence == Evidence::kProven &&
        is_same_person(last->identity, interval.identity)) {
      interval.confirmed_until = last->end;
    }
    intervals.push_back(std::move(interval));
  }
  return intervals;
}

}  // namespace chainkeeper
