// Matches rules against the complete buffers of a message.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "../matcher.h"
#include "buffer_index.h"
#include "transaction.h"

namespace chainkeeper::ids {

// Each method applies to the packet that the Matcher has started.
class TransactionMatcher {
 public:
  TransactionMatcher(const RuleSet& rules, Matcher& matcher) : rules_(rules), matcher_(matcher) {}

  const MessageRules& get_rules(Application application, bool is_to_server) const {
    return rules_.get_buffer_index().get_rules(application, is_to_server);
  }
  const MessageRules& get_rules(Application application) const {
    return get_rules(application, matcher_.get_inspection().is_to_server());
  }

  // Matches the rules whose Rule::progress is from `first` to `last`. `range` is the stream
  // positions of that part of the message, which order the effects on flowbits.
  void match_transaction(Transaction& transaction, Range range, Progress first = Progress::kStart,
                         Progress last = Progress::kEnd);

  // The rules that the prefilters have selected in match_transaction, in HTTP including those that
  // need more of the message. Sorted.
  const std::vector<std::uint32_t>& get_candidates() const { return candidates_; }

  // Replaces the candidates with those of the buffers up to `last`, apart from an HTTP body.
  void select_rules(Transaction& transaction, Progress last, bool omits_magic = false) {
    select_candidates(transaction, Progress::kStart, last, omits_magic);
  }

  void clear_candidates() { candidates_.clear(); }

  // Adds the candidates of a part of an HTTP body.
  void select_body_rules(std::string_view bytes);

  bool matches_section(const BufferSection& section, Transaction& transaction);

  // Adds a match if the rule's conditions on the packet hold.
  void add_match(std::uint32_t rule_index, Transaction& transaction, Range range);

 private:
  void select_candidates(Transaction& transaction, Progress first, Progress last, bool omits_magic);
  std::span<const std::string_view> load_values(Transaction& transaction, Buffer buffer);

  const RuleSet& rules_;
  Matcher& matcher_;
  std::vector<std::uint32_t> candidates_;
  LiteralHits literal_hits_;
};

}  // namespace chainkeeper::ids
