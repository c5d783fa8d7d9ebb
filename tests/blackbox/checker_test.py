"""Shows that each check can fail, by corrupting the record of a correct run."""

from collections.abc import Callable, Iterator
from copy import deepcopy

from .chain import Chain
from .checks import CHECKS, Checker
from .fixture import SEED, ProductTest
from .models import FORWARD, NO_MAPPING, OVER_RATE, SOURCE_BLOCKED, UNSENT
from .packets import SYN, decode_packet, encode_packet
from .record import Json, Record, Row
from .traffic import generate_mixed_traffic

Corruption = Callable[[Record], object]


def find_state_row(record: Record, function: str, table: str) -> Json:
    return next(row for row in record.state if (row["function"], row["table"]) == (function, table))


def find_first_syn(record: Record) -> Row:
    return next(row for row in record.rows if row.verdict == FORWARD
                and decode_packet(record.inputs[row.input_index].data).flags == SYN)


def list_flow_rows(record: Record) -> list[Row]:
    """Returns the forwarded outbound packets of a flow that has several."""
    flows: dict[object, list[Row]] = {}
    for row in record.rows:
        source = decode_packet(record.inputs[row.input_index].data).source
        if row.verdict == FORWARD and source[0].startswith("100."):
            flows.setdefault(source, []).append(row)
    return max(flows.values(), key=len)


def add_to_counter(function: str, table: str, name: str, amount: int) -> Corruption:
    def corrupt(record: Record) -> None:
        find_state_row(record, function, table)["value"][name] += amount

    return corrupt


def remove_state_row(function: str, table: str) -> Corruption:
    return lambda record: record.state.remove(find_state_row(record, function, table))


def remove_event(event_type: str) -> Corruption:
    return lambda record: record.events.remove(record.get_events(event_type)[0])


def repeat_event(event_type: str) -> Corruption:
    return lambda record: record.events.append(record.get_events(event_type)[0])


def delay_event(event_type: str) -> Corruption:
    return lambda record: record.get_events(event_type)[0].update(sequence=10**9)


def forget_attempts(record: Record) -> None:
    source = decode_packet(record.inputs[find_first_syn(record).input_index].data).source[0]
    record.get_table("scan_detector", "sources")[source]["attempts"] = 0


def swap_stamps(record: Record) -> None:
    first, second = list_flow_rows(record)[:2]
    record.rows[first.input_index] = first._replace(sequence=second.sequence)
    record.rows[second.input_index] = second._replace(sequence=first.sequence)


def swap_egress(record: Record) -> None:
    first, second = list_flow_rows(record)[:2]
    for row, other in (first, second), (second, first):
        record.rows[row.input_index] = row._replace(egress_index=other.egress_index)


def forward_dropped_packet(record: Record) -> None:
    row = next(row for row in record.rows if row.verdict == OVER_RATE)
    record.rows[row.input_index] = row._replace(verdict=FORWARD)


def corrupt_checksum(record: Record) -> None:
    data = bytearray(record.egress[0].data)
    data[10] ^= 1
    record.egress[0] = record.egress[0]._replace(data=bytes(data))


def change_stamp_time(record: Record) -> None:
    record.egress[0] = record.egress[0]._replace(time_ns=0)


def change_public_port(record: Record) -> None:
    index = list_flow_rows(record)[-1].egress_index
    packet = decode_packet(record.egress[index].data)
    packet = packet._replace(source=(packet.source[0], packet.source[1] ^ 1))
    record.egress[index] = record.egress[index]._replace(data=encode_packet(packet))


def share_public_port(record: Record) -> None:
    first, second, *_ = (value for key, value in record.get_table("nat", "mappings").items()
                         if key.startswith("TCP"))
    first.update(second)


CORRUPTIONS: dict[Callable[[Checker], Iterator[str]], list[Corruption]] = {
    Checker.check_released_mappings: [remove_state_row("nat", "mappings"), change_public_port],
    Checker.check_released_counts: [
        forget_attempts, add_to_counter("rate_limiter", "subscribers", "passed_packets", -1)],
    Checker.check_scan_counters: [
        add_to_counter("scan_detector", "sources", "failed", 1),
        remove_state_row("scan_detector", "sources")],
    Checker.check_limiter_counters: [
        add_to_counter("rate_limiter", "aggregate_subscribers", "passed_bytes", 1)],
    Checker.check_delivery: [
        lambda record: record.egress.append(record.egress[0]), lambda record: record.egress.pop(),
        lambda record: record.rows.pop()],
    Checker.check_stamp_order: [swap_stamps],
    Checker.check_egress_order: [swap_egress],
    Checker.check_scan_blocks: [remove_event("scan"), repeat_event("scan")],
    Checker.check_verdicts: [forward_dropped_packet],
    Checker.check_egress_bytes: [corrupt_checksum, change_stamp_time],
    Checker.check_alerts: [remove_event("alert"), repeat_event("alert"), delay_event("alert")],
    Checker.check_mapping_table: [remove_state_row("nat", "mappings"), share_public_port],
    Checker.check_stable_translations: [change_public_port],
    Checker.check_port_blocks: [
        remove_event("nat_block"), repeat_event("nat_block"), delay_event("nat_block")],
}


class CheckerTest(ProductTest):
    def test_each_check_detects_its_corruptions(self) -> None:
        self.write_input(Chain(), generate_mixed_traffic(SEED, 30_000))
        self.run_capture()
        record = self.check_record()
        self.assertEqual({row.verdict for row in record.rows},
                         {FORWARD, UNSENT, NO_MAPPING, SOURCE_BLOCKED, OVER_RATE})

        for check in CHECKS:
            for index, corrupt in enumerate(CORRUPTIONS[check]):
                with self.subTest(check=check.__name__, corruption_index=index):
                    corrupted = Record(record.functions, record.inputs, list(record.rows),
                                       list(record.egress), deepcopy(record.events),
                                       deepcopy(record.state))
                    corrupt(corrupted)
                    self.assertTrue(any(check(Checker(corrupted))))
