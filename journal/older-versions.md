# An etcd that goes back in time

Commit c1af76d. A restored etcd rolled the gateways' address plan back. I checked everything that a role
reads from etcd or from a controller:

| Reader and value | Finding |
| --- | --- |
| Gateway: the summary | Had no order. It now has the spec's revision |
| Gateway and collector: an earlier cluster | The gateway switched to the dead cluster, and the collector exited. Both now switch only to a cluster whose store nodes answer |
| A gateway that starts | Has nothing to compare with, so it asks a store node for its copy of the spec |
| Controller: the spec | Already adopted the store nodes' newer copy, but could activate its old configuration before enough of them had reported. It now waits |
| etcd: a delayed write of the summary | Now guarded, like that of the spec (0eaef6c) |
| Nodes: documents, pause epochs, generations, memberships | Already ordered |
| Nodes: routes and assignments | Hints; an old one costs time only |
| Nodes: the elected controller | Left alone. An empty etcd rightly has lower revisions, and an old key expires with its 2 s lease |

Cluster IDs are random, so two clusters have no order. A creation time would rely on wall clocks, and a list
of the clusters that a process has left misses those from before its start. Liveness needs neither.

One gap remains. With more than three replica sets, not every store node has the spec. A deposed controller that
is cut from etcd, with a whole such set that is cut from it too, could still reload that set's partitions.
