# Fragments and resent frames overtook a refused packet

- **Found by:** a review of the fix for [a release](release-reorders-bypassed-flow.md).
- **Symptom:** After `subscriber release`, the IDS got a fragmented segment before the refused ones, and missed a signature across them.
  A reload before the refusal had reached the edge did the same to whole segments.
- **Cause:** The edge flagged no fragment, because the later ones name no flow. After a reload it sent its frames again without flags.
- **Fix:** A flagged first fragment links its datagram to its flow, and the later fragments are flagged too. The IDS refuses a flagged
  later fragment unless it has the first. Frames that are sent again keep their flags while an earlier refusal is possible.
- **Rejected:** Refusing every flagged fragment would give fragments a second stamp without any release, depending on timing.
- **Test:** In `PayloadBypass`: `FragmentedSegmentFollowsTheRefusedOnes`, `FragmentsBehindAcceptedOmissionsAreNotRefused` and
  `FramesThatAReloadSendsAgainFollowAnEarlierRefusal`.
- **Cost:** `accepts_omitted_payload` also gets the headers of fragments. After a reload that makes a function need a payload again, that
  flow's packets can travel twice, as after a release. Speed not measured.
