# Resized subscribers keep rows that no command removes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One reload removed an IPv6 prefix, and the next added it with /56 subscribers. `state` then listed plans
and blocks of the earlier /64s, which had no effect, and outlasted `unblock` and `subscriber release`.

**Cause.** Only consecutive plans were compared, and the functions keep the rows of a removed prefix under their old
keys and partitions.

**Fix.** A hidden file of the bundle lists the removed IPv6 prefixes with their ranges, and a reload or a restore that
resizes one is refused. The spec was rejected for that list: it would need protocol 8, and a restore would lose it.
Erasing the rows would need a stepwise sweep in every function with durable rows, and would drop manual blocks
silently.

**Test.** `RemovedPrefixesTest`, and `subscriber_size_test.test_removed_prefix_cannot_return_with_larger_subscribers`.

**Cost.** A resize needs `reload --force`, after the operator has released the earlier subscribers. Rows that were left
then stayed at first.

**Later.** A reload that changes the ranges now erases each plan, owner and block whose key is no subscriber's first address.
That reads those tables once, in one step. An erased owner gets no `session` record, which could only name the larger subscriber.
`SubscriberRangeTest.PrefixThatReturnsWithARangeLosesTheRowsOfItsFormerSubscribers` shows it.
