#include "net/key_ring.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Returns the first ring, and the ring after each step of three rotations.
std::vector<KeyRing> list_rotation_steps() {
  KeyRing ring{.active = ClusterKey::generate()};
  std::vector steps{ring};
  for (int rotation = 0; rotation < 3; ++rotation) {
    ring.next = ClusterKey::generate();
    steps.push_back(ring);
    ring.activate_next_key();
    steps.push_back(ring);
    ring.retire_previous_key();
    steps.push_back(ring);
  }
  return steps;
}

TEST(KeyRingTest, IsCurrentIfAheadOfThePublishedRingOrAbleToTalkToIt) {
  const std::vector<KeyRing> steps = list_rotation_steps();
  for (std::size_t host = 0; host < steps.size(); ++host) {
    for (std::size_t cluster = 0; cluster < steps.size(); ++cluster) {
      const bool can_talk = steps[host].find_key(steps[cluster].active.get_fingerprint()) &&
                            steps[cluster].find_key(steps[host].active.get_fingerprint());
      EXPECT_EQ(steps[host].compare_with(steps[cluster].format_fingerprints()),
                host >= cluster || can_talk ? KeyRelation::kCurrent : KeyRelation::kOutdated)
          << "host step " << host << ", published step " << cluster;
    }
  }
}

TEST(KeyRingTest, IsUnrelatedToTheRingsOfAnotherCluster) {
  const std::vector<KeyRing> other_steps = list_rotation_steps();
  for (const KeyRing& ring : list_rotation_steps()) {
    EXPECT_EQ(ring.compare_with(""), KeyRelation::kUnrelated);
    for (const KeyRing& other : other_steps) {
      EXPECT_EQ(ring.compare_with(other.format_fingerprints()), KeyRelation::kUnrelated);
    }
  }
}

}  // namespace
}  // namespace chainkeeper
