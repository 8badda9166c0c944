"""A sequential model of one single-row event, written from docs/reference/inventory.md."""

from collections import namedtuple

Claim = namedtuple("Claim", "buyer seats payment_reference")
STATE_NAMES = {"f": "free", "h": "held", "s": "sold", "b": "blocked"}
BLOCKED = "b"  # The owner of a blocked seat.
STATE_LETTERS = {"h": "h", "o": "s", BLOCKED: "b"}  # By the first character of a seat's owner.
REMEMBERED_EXPIRY_COUNT = 8192


def create_rejection(reason):
    return {"outcome": "rejected", "reason": reason}


class EventModel:
    def __init__(self, seat_count):
        self.owners = [None] * seat_count
        self.claims = {}  # Holds and orders, by id.
        self.expiry_numbers = {}
        self.purchased_order_ids = {}  # By hold id.

    def capture_state(self):
        """Returns (one letter for each seat, each seat's owner)."""
        letters = "".join(STATE_LETTERS[owner[0]] if owner else "f" for owner in self.owners)
        return letters, tuple(self.owners)

    def apply_write(self, write, index):
        """Returns the fields that the answer to write must have."""
        operation, fields, target = write["operation"], write["fields"], write["target"]
        if operation == "create_event":
            return {"outcome": "ok"}
        if operation in ("block_seats", "unblock_seats"):
            return self._set_blocked(fields, operation == "block_seats")
        if operation in ("create_hold", "create_order"):
            seats = self._select_seats(fields)
            if not seats:
                return create_rejection("seat_unavailable")
            return self._add_claim(operation.removeprefix("create_"), index, fields, seats)
        claim = self.claims.get(target)
        if not claim:
            if operation in ("refund_order", "exchange_seats"):
                return create_rejection("order_not_found")
            if operation == "purchase_hold" and target in self.purchased_order_ids:
                return self._reject_repeated_purchase(self.purchased_order_ids[target], fields["buyer"])
            age = len(self.expiry_numbers) - self.expiry_numbers.get(target, -REMEMBERED_EXPIRY_COUNT - 1)
            return create_rejection("hold_expired" if age <= REMEMBERED_EXPIRY_COUNT else "hold_not_found")
        if claim.buyer != fields["buyer"]:
            return create_rejection("wrong_buyer")
        if operation == "refund_order":
            return self._refund_seats(target, fields)
        if operation == "exchange_seats":
            return self._exchange_seats(target, fields)
        if operation != "extend_hold":
            self._remove_claim(target)
        if operation == "purchase_hold":
            self.purchased_order_ids[target] = f"o{index}"
            return self._add_claim("order", index, fields, claim.seats)
        return {"outcome": "ok", "hold_id": target, "seats": claim.seats}

    def expire_hold(self, hold_id):
        """Returns the hold's seats, or None if it does not exist."""
        if hold_id not in self.claims:
            return None
        self.expiry_numbers[hold_id] = len(self.expiry_numbers)
        return self._remove_claim(hold_id).seats

    def _set_blocked(self, fields, is_blocked):
        seats = fields.get("seats") or range(fields["from"], fields["from"] + fields["count"])
        if is_blocked and any(self.owners[seat] not in (None, BLOCKED) for seat in seats):
            return create_rejection("seat_unavailable")
        old_owner, new_owner = (None, BLOCKED) if is_blocked else (BLOCKED, None)
        changed_seats = [seat for seat in seats if self.owners[seat] == old_owner]
        for seat in changed_seats:
            self.owners[seat] = new_owner
        return {"outcome": "ok", "changed_count": len(changed_seats)}

    def _reject_repeated_purchase(self, order_id, buyer):
        order = self.claims.get(order_id)
        fields = {"order_id": order_id, **order._asdict()} if order and order.buyer == buyer else {"order_id": None}
        return {**create_rejection("hold_not_found"), **fields}

    def _refund_seats(self, order_id, fields):
        old_seats = set(self.claims[order_id].seats)
        returned_seats = set(fields.get("seats", old_seats))
        if not returned_seats <= old_seats:
            return create_rejection("seat_not_in_order")
        remaining_seats = sorted(old_seats - returned_seats)
        result = self._replace_seats(order_id, remaining_seats)
        return {**result, "seats": sorted(returned_seats), "remaining_seats": remaining_seats}

    def _exchange_seats(self, order_id, fields):
        old_seats = set(self.claims[order_id].seats)
        returned_seats = set(fields.get("returned_seats", old_seats))
        if not returned_seats <= old_seats:
            return create_rejection("seat_not_in_order")
        selected_seats = self._select_seats(fields, returned_seats)
        if not selected_seats:
            return create_rejection("seat_unavailable")
        new_seats = (old_seats - returned_seats).union(selected_seats)
        return {
            **self._replace_seats(order_id, sorted(new_seats)), "seats": sorted(new_seats),
            "freed_seats": sorted(old_seats - new_seats), "sold_seats": sorted(new_seats - old_seats)}

    def _replace_seats(self, order_id, seats):
        """Removes the order if seats is empty. Returns the result fields that a refund and an exchange share."""
        order = self._remove_claim(order_id)
        if seats:
            self._store_claim(order_id, order._replace(seats=seats))
        return {"outcome": "ok", "order_id": order_id, "payment_reference": order.payment_reference}

    def _select_seats(self, fields, returned_seats=()):
        """Returns the selected seats, or None. Only named seats may be among returned_seats."""
        if "seats" in fields:
            old_owner = BLOCKED if fields.get("from_blocked") else None
            is_available = all(self.owners[seat] == old_owner or seat in returned_seats for seat in fields["seats"])
            return sorted(fields["seats"]) if is_available else None
        count = fields["count"]
        candidates = (range(first, first + count) for first in range(len(self.owners) - count + 1))
        return next((list(seats) for seats in candidates if not any(self.owners[s] for s in seats)), None)

    def _add_claim(self, kind, index, fields, seats):
        claim_id = f"{kind[0]}{index}"
        self._store_claim(claim_id, Claim(fields["buyer"], seats, fields.get("payment_reference")))
        return {"outcome": "ok", kind + "_id": claim_id, "seats": seats}

    def _store_claim(self, claim_id, claim):
        self.claims[claim_id] = claim
        for seat in claim.seats:
            self.owners[seat] = claim_id

    def _remove_claim(self, claim_id):
        claim = self.claims.pop(claim_id)
        for seat in claim.seats:
            self.owners[seat] = None
        return claim


def matches_state(query, answer, state):
    """Returns whether a read of state can give answer."""
    letters, owners = state
    if query[0] == "range":
        return answer.get("states") == letters
    if query[0] == "summary":
        return all(answer.get(name) == letters.count(letter) for letter, name in STATE_NAMES.items())
    seat = query[1]
    owner = answer.get("hold_id") or answer.get("order_id")
    expected_owner = None if owners[seat] == BLOCKED else owners[seat]
    return owner == expected_owner and answer.get("state") == STATE_NAMES[letters[seat]]
