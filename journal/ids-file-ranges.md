# Files that HTTP ranges deliver

## Problem

The IDS joined every response that a client might combine: interrupted and open `200` responses, mirrors with differing ETags,
and versions ordered by the starts of their responses. It inspected the file's prefix whenever that grew, and so had to remember
which match had already taken effect in which connection. That took about 1,300 lines, and eleven expected failures remained.
Two of them cannot be decided: two versions without ETags look like one file, and two ETags like either mirrors or versions.

## Options

| Option | Result |
| --- | --- |
| More cases | Each earlier fix had made a new one; see `bugs/ids-file-*` and `bugs/ids-ranges-*` |
| No joining | A signature across any range boundary is missed, although Suricata finds it |
| One key, inspected once when complete | Taken. The result depends only on the parts of one key, so a dictionary of strings is a complete oracle |

## Details

- **The head** is that of the completing response. A stored first head made the result no more independent of the order, and cost a blob.
  Only `filesize` needs the file's own length.
- **Rules that a part has matched** were first simply removed from the file's matches. Then a `flowbits:set` in the first part never
  reached a signature in the second, which a whole-file inspection in Suricata does see. They now change the completing flow without an alert.
- **A mark** is stored under the key of the dropped response. A `200` without a length has another key than its later ranges, so each range also looks
  up the key with an unknown length. The mark names its rule, so that a reload that removes the rule ends it.
- **Saved files of the earlier contract** have other keys. They are never found, and expire after 20 minutes with their quota.

## Limits, with their proofs

- *No ETags.* A tail of version 1 followed by a head of version 2, of one length, is byte for byte the input of one file in descending
  order. One needs a join and the other none. The IDS joins, as Suricata does.
- *Differing ETags.* Two mirrors of one file and a replaced file give the same packets. RFC 9110 section 15.3.7.3 lets a client combine
  only ranges with the same strong validator, so the IDS does not join them.

**Independent model-run review:** checked; both proofs hold. Without ETags the IDS sides with detection, so it can block two harmless versions.

## Result

`InterleavedFilesAndVersionsAgreeWithADictionary` compares 18,000 ranges with the oracle. A blocked download of 90 kB now keeps one row
instead of 393, and a `200` response no longer looks up a file or searches its subscriber's other flows.
