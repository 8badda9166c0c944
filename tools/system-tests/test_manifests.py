"""Seat manifests as spreadsheets save them, loaded by `sunlog event create --map`."""

import itertools

from harness import Session, SystemTest

COUNTS = "section,row,seats,notes\n"
RUNS = "section,row,first seat,last seat,seats,notes\n"
QUOTED_ROWS = 'S,A,{0},"side view\nS,B,{0},\nS,C,{0},width 18"\nS,D,{0},\n'
TWO_SHEETS = "Section,Row,Seat\nStalls,1,1\nStalls,1,2\n{}\nCircle,1,7\nCircle,2,7\n"


def format_row(labels):
    return "section,row,seat\n" + "".join(f"S,A,{label}\n" for label in labels.split())


class ManifestTest(SystemTest):

    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster(1)
        self.event_ids = (f"event-{number}" for number in itertools.count())

    def create_event(self, text, *options, encoding="utf-8", check=True):
        """Returns the command's result and the event's sections, or None if it does not exist."""
        event_id, path = next(self.event_ids), self.directory / "map.csv"
        path.write_bytes(text.encode(encoding))
        result = self.cluster.run_command("event", "create", event_id, "--map", path, *options, check=check)
        return result, self.cluster.read_resource(f"/v1/events/{event_id}/map").get("sections")

    def assert_seat_count(self, text, expected_count, *options, encoding="utf-8"):
        sections = self.create_event(text, *options, encoding=encoding)[1]
        self.assertEqual(sum(section["seats"] for section in sections), expected_count)

    def assert_refused(self, manifests):
        for name, text in manifests.items():
            with self.subTest(name):
                result, sections = self.create_event(text, check=False)
                self.assertIsNone(sections)
                self.assertNotEqual(result.returncode, 0)
                self.assertRegex(result.stderr, r"map\.csv, line \d+: ")

    def test_encodings_separators_and_line_endings(self):
        for encoding, separator, line_end in (("utf-8-sig", ";", "\r\n"), ("utf-16", "\t", "\r\n"),
                                              ("utf-8", ",", "\r")):
            with self.subTest(encoding):
                text = "Section,Row,Seats\nParkett Süd,A,10\n1階,B,8\n"
                sections = self.create_event(text.replace(",", separator).replace("\n", line_end),
                                             encoding=encoding)[1]
                self.assertEqual([(section["name"], section["seats"]) for section in sections],
                                 [("Parkett Süd", 10), ("1階", 8)])

    def test_sum_lines_are_refused(self):
        self.assert_refused({
            "with a row": COUNTS + "Stalls,A,10\nStalls,B,10\nStalls Total,A-B,20\nCircle,A,8\n",
            "summary": COUNTS + "Stalls,A,10\nStalls,B,10\nCircle,A,8\nTotal,Stalls,20\nTotal,Circle,8",
            "category": "section,row,category,seats\nStalls,A,P1,6\nStalls,A,P2,4\nStalls,A,Total,10\n",
            "footer": COUNTS + "Stalls,A,10\nStalls,B,10\nCircle,A,8\nStalls,Total seats,20\n",
            "Japanese word": COUNTS + "1階,A,10\n1階,B,10\n1階 集計,,20\n2階,A,8\n",
            "Japanese suffix": COUNTS + "1階,A,10\n1階,B,10\n1階計,,20\n2階,A,10\n2階,B,10\n2階計,,20\n",
            "general admission": COUNTS + "Floor,,100\nFloor (all),,100\nCircle,A,5\n",
            "capitals": COUNTS + "Stalls,A,20\nSTALLS (ALL),,20\nCircle,A,5\n",
        })

    def test_ditto_marks_and_stray_quotation_marks_are_refused(self):
        self.assert_refused({
            "first column": "section\trow\tseats\nStalls\tA\t10\n" + "".join(f'"\t{row}\t10\n' for row in "BCDE"),
            "ignored column": COUNTS + "S,A,10,side view\n" + "".join(f'S,{row},10,"\n' for row in "BCDE"),
            "two on one line": 'section,row,door,level,seats,tier\nS,A,north,1,20,2\nS,B,",",20,2\n',
            "restricted": 'section,row,seats,category,restricted\nS,A,4,wheelchair,yes\nS,B,4,","\n',
            "with a remark": COUNTS + 'S,A,10,pillar\nS,B,10," (left only)\nS,C,10,\nS,D,10,"\nS,E,10,\n',
            "padded counts": COUNTS + QUOTED_ROWS.format(" 10 "),
            "decimal counts": COUNTS + QUOTED_ROWS.format("10.0"),
            "second seat column": RUNS + QUOTED_ROWS.format(",,10"),
        })

    def test_repeated_header_is_never_a_seat(self):
        for header in ("\ufeffSection,Row,Seat", "SECTION,ROW,SEAT"):
            with self.subTest(header):
                self.assert_seat_count(TWO_SHEETS.format(header), 4, encoding="utf-8-sig")
        self.assert_refused({header: TWO_SHEETS.format(header) for header in (
            "Section,Seat,Row", "Block,Row,Number", "Row,Section,Number", "Section,Row,Number",
            "Section,Row No,Seat Num")})

    def test_valid_files_that_resemble_mistakes_load(self):
        cases = {
            "sponsor": (COUNTS + "North Terrace,,500\nTotalEnergies Terrace,,400\nStalls,A,10\n", 910),
            "note with commas": ('notes,section,row,seats\n"near bar, toilets, exit\nside view",S,A,10\n', 10),
            "blank note": ('section,row,seats,notes\r\nS,A,10,"\n"\r\nS,B,10,x\r\n', 20),
            "note with numbers": (COUNTS + 'S,A,10,"Restricted view\nSeats 3, 4, 5, 6"\nS,B,10,\n', 20,
                                  "--total-seats", 20),
        }
        for name, arguments in cases.items():
            with self.subTest(name):
                self.assert_seat_count(*arguments)

    def test_gaps_in_labels_are_aisles(self):
        cases = {"B1 B2 B7 B8 B9 B10": [2], "1 2 2A 9 10 11 12": [3], "1 2 3 4 6 8 9 10 11": [4, 5],
                 "1 2 3A 3B 4A 4B 7 8 9": [6], "１番 ２番 ９番 １０番": [2], "7 9 11 12A 15 17": [],
                 "11 12 12A 12B 15 16": []}
        for labels, expected_aisles in cases.items():
            with self.subTest(labels):
                [row] = self.create_event(format_row(labels))[1][0]["rows"]
                self.assertEqual(row.get("aisles_after", []), expected_aisles)
        order = Session(self.cluster).require_write("/v1/events/event-0/orders", buyer="ada", count=4)
        self.assertEqual(order["seats"], [2, 3, 4, 5])

    def test_labels_in_text_order_are_refused(self):
        numbers = [str(number) for number in range(1, 21)]
        self.assert_refused({"prefix": format_row(" ".join("B" + label for label in sorted(numbers))),
                             "suffix": format_row(" ".join(sorted(numbers + ["1A"])))})
