"""A sequential model of one single-row event, written from docs/inventory.md."""

from collections import namedtuple

Claim = namedtuple("Claim", "buyer seats")
STATE_NAMES = {"f": "free", "h": "held", "s": "sold"}
REMEMBERED_EXPIRY_COUNT = 8192


def create_rejection(reason):
    return {"outcome": "rejected", "reason": reason}


class EventModel:
    def __init__(self, seat_count):
        self.owners = [None] * seat_count
        self.claims = {}  # Holds and orders, by id.
        self.expiry_numbers = {}

    def capture_state(self):
        """Returns (one letter for each seat, each seat's hold or order id)."""
        letters = "".join("f" if not owner else "h" if owner[0] == "h" else "s" for owner in self.owners)
        return letters, tuple(self.owners)

    def apply_write(self, write, index):
        """Returns the fields that the answer to write must have."""
        operation, fields, target = write["operation"], write["fields"], write["target"]
        if operation == "create_event":
            return {"outcome": "ok"}
        if operation in ("create_hold", "create_order"):
            seats = self._select_seats(fields)
            if not seats:
                return create_rejection("seat_unavailable")
            return self._add_claim(operation.removeprefix("create_"), index, Claim(fields["buyer"], seats))
        claim = self.claims.get(target)
        if not claim:
            if operation == "refund_order":
                return create_rejection("order_not_found")
            age = len(self.expiry_numbers) - self.expiry_numbers.get(target, -REMEMBERED_EXPIRY_COUNT - 1)
            return create_rejection("hold_expired" if age <= REMEMBERED_EXPIRY_COUNT else "hold_not_found")
        if claim.buyer != fields["buyer"]:
            return create_rejection("wrong_buyer")
        if operation == "extend_hold":
            return {"outcome": "ok", "hold_id": target, "seats": claim.seats}
        self._remove_claim(target)
        return self._add_claim("order", index, claim) if operation == "purchase_hold" else {"outcome": "ok"}

    def expire_hold(self, hold_id):
        """Returns whether the hold existed."""
        if hold_id not in self.claims:
            return False
        self._remove_claim(hold_id)
        self.expiry_numbers[hold_id] = len(self.expiry_numbers)
        return True

    def _select_seats(self, fields):
        if "seats" in fields:
            candidates = [sorted(fields["seats"])]
        else:
            count = fields["count"]
            candidates = (range(first, first + count) for first in range(len(self.owners) - count + 1))
        return next((list(seats) for seats in candidates if not any(self.owners[s] for s in seats)), None)

    def _add_claim(self, kind, index, claim):
        claim_id = f"{kind[0]}{index}"
        self.claims[claim_id] = claim
        for seat in claim.seats:
            self.owners[seat] = claim_id
        return {"outcome": "ok", kind + "_id": claim_id, "seats": claim.seats}

    def _remove_claim(self, claim_id):
        for seat in self.claims.pop(claim_id).seats:
            self.owners[seat] = None


def matches_state(query, answer, state):
    """Returns whether a read of state can give answer."""
    letters, owners = state
    if query[0] == "range":
        return answer.get("states") == letters
    if query[0] == "summary":
        return all(answer.get(name) == letters.count(letter) for letter, name in STATE_NAMES.items())
    seat = query[1]
    owner = answer.get("hold_id") or answer.get("order_id")
    return owner == owners[seat] and answer.get("state") == STATE_NAMES[letters[seat]]
