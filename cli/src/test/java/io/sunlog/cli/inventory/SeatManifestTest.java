package io.sunlog.cli.inventory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.SeatMap;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In the tables, a slash ends a line. */
class SeatManifestTest {
  private static final Path EXAMPLE = Path.of("../examples/theatre.csv");

  @TempDir private Path directory;

  private Optional<Long> totalSeats = Optional.empty();
  private Optional<Integer> seatStep = Optional.empty();

  private SeatMap parseManifest(String text, Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("map.csv"), text, charset);
    return SeatManifest.buildSeatMap(ManifestTable.readFile(file).lines(), totalSeats, seatStep);
  }

  @Test
  void readsAndPrintsTheExample() throws IOException {
    SeatMap map = parseManifest(Files.readString(EXAMPLE), UTF_8);

    assertThat(map.getCategoriesList())
        .map(category -> category.getName() + " " + category.getRestricted())
        .containsExactly("wheelchair true", "P1 false", "P2 false", "standing false");
    assertThat(InventoryText.formatSeatMap(map))
        .isEqualToIgnoringWhitespace(
            """
            SECTION  ROW  LABELS   FIRST SEAT  SEATS  CATEGORY    AISLE AFTER
            Stalls   A    1 to 2   0           2      wheelchair  -
            Stalls   A    3 to 6   2           4      P1          yes
            Stalls   A    7 to 10  6           4      P1          -
            Stalls   B    1 to 12  10          12     P1          -
            Stalls   C    1 to 14  22          14     P2          -
            Circle   A    11 to 1  36          6      P2          yes
            Circle   A    2 to 12  42          6      P2          -
            Café     -    -        48          1200   standing    -
            """);
  }

  @Test
  void readsTheFormsThatSpreadsheetsSave() throws IOException {
    String text = Files.readString(EXAMPLE);
    SeatMap expected = parseManifest(text, UTF_8);
    for (String variant :
        List.of(
            "\uFEFF" + text.replace("\n", "\r\n"),
            "sep=;\n" + text.replace(',', ';'),
            text.replaceAll("[^,\n]+", "\"$0\"").replace(',', ';'),
            "Theatre Royal, 2027\n\n" + text.replace("\n", ",,\n,,,\n"),
            text.replace(",", " , ").replace("first seat", "First_Seat").replace("yes", "TRUE"),
            Normalizer.normalize(text, Normalizer.Form.NFD),
            text.replace(",14,", ",１４,"),
            text.replace(",14,", ",14.0,"))) {
      assertThat(parseManifest(variant, UTF_8)).as(variant).isEqualTo(expected);
    }
    assertThat(parseManifest(text.replace(',', '\t'), UTF_16)).isEqualTo(expected);
    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, ISO_8859_1))
        .withMessageContaining("save it as CSV UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          seat/S,A,101/S,A,103/S,A,105 | seats: 3 first_number: 101 number_step: 2
          seat/S,A,12/S,A,12A/S,A,14 | seats: 3 labels: ['12', '12A', '14']
          seat,seats/S,A,12/S,A,12A/S,A,,3 | seats: 5 labels: ['12', '12A', '13', '14', '15']
          first seat,last seat,seats/S,A,5,4/S,A,,,2 | seats: 4 first_number: 5 number_step: -1
          seat,step/S,A,1,1/S,A,3,1 | seats: 2 aisles_after: 1 first_number: 1 number_step: 2
          seat/S,A,01/S,A,02 | seats: 2 labels: ['01', '02']
          seat/S,A,1/S,A,2/S,A,4/S,A,5 | seats: 4 aisles_after: 2 labels: ['1', '2', '4', '5']
          seats,aisle after/S,A,2,x/T,A,9/S,A,3,x | seats: 5 aisles_after: 2 first_number: 1 number_step: 1
          seat,tier/S,A,2/S,A,1,W | seats: 2 first_number: 2 number_step: -1 category_ranges {first: 2 last: 2 category: 'W'}
          """)
  void buildsTheFirstRow(String lines, String expected) throws IOException {
    SeatMap map = parseManifest("section,row," + lines.replace('/', '\n'), UTF_8);

    assertThat(map.getSections(0).getRows(0))
        .isEqualTo(TextFormat.parse("name: 'A' " + expected, Row.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          first seat,last seat,step/S,A,11,1,2/S,A,101,114/S,A,2,12,2 | [6, 20]
          first seat,last seat,step/S,A,27,1,2/S,A,101,106,1/S,A,108,113,1/S,A,2,28,2 | [14, 20, 26]
          seat/S,A,5/S,A,3/S,A,1/S,A,101/S,A,102/S,A,103/S,A,104 | [3]
          seat/S,A,13/S,A,15/S,B,11/S,B,13/S,B,15 | []
          seat/S,A,A/S,A,C/S,A,D | [1]
          seat/S,A,G/S,A,H/S,A,J | []
          seat/S,A,9/S,A,7/S,A,5/S,A,3/S,A,101/S,A,102/S,A,104/S,A,105 | [4, 6]
          seat/S,A,3/S,A,1/S,A,2/S,A,4 | []
          seat/S,A,B1/S,A,B2/S,A,B7/S,A,B8/S,A,W1 | [2]
          seat/S,A,1/S,A,2/S,A,3/S,A,4/S,A,6/S,A,8/S,A,9 | [4, 5]
          seat/S,A,B1/S,A,B3/S,A,B5 | []
          seat/S,A,1/S,A,2/S,A,2A/S,A,9/S,A,10 | [3]
          seat/S,A,10/S,A,9A/S,A,2/S,A,1 | [2]
          seat/S,A,15/S,A,14/S,A,12A/S,A,12/S,A,11 | []
          seat/S,A,1/S,A,3/S,A,3A/S,A,5/S,A,7 | []
          seat/S,A,7/S,A,9/S,A,11/S,A,12A/S,A,15/S,A,17 | []
          seat/S,A,11/S,A,12/S,A,12A/S,A,12B/S,A,15/S,A,16 | []
          seat/S,A,11/S,A,12/S,A,12A/S,A,15/S,A,16 | [3]
          seat/S,A,１番/S,A,２番/S,A,９番/S,A,１０番 | [2]
          seats,notes/S,A,10,"/"/S,B,10,x | []
          seats,notes/S,A,10,"pillar/see doors a, b, c, d"/S,B,10,x | []
          seat/S,A,1/S,A,2/S,A,3A/S,A,3B/S,A,4A/S,A,4B/S,A,7/S,A,8/S,A,9 | [6]
          seat/S,A,6/S,A,5/S,A,3B/S,A,3A/S,A,2/S,A,1 | [2]
          seats/S,A,10/S,B,10/S standing,,17/Zone 1,,5/Zone 10,,6/時計,A,4 | []
          seat/S,A,1L/S,A,2L/S,A,4L/S,A,5L | [2]
          seat/S,A,1a/S,A,1b/S,A,2a/S,A,2b/S,A,4a/S,A,4b | [4]
          seat/S,A,1/S,A,2/S,A,WC/S,A,9/S,A,10 | [3]
          seat/S,A,1/S,A,2/S,A,W1/S,A,4/S,A,5 | []
          """)
  void findsTheAislesOfARowWithMixedSteps(String lines, String expected) throws IOException {
    SeatMap map = parseManifest("section,row," + lines.replace('/', '\n'), UTF_8);

    assertThat(map.getSections(0).getRows(0).getAislesAfterList()).hasToString(expected);
  }

  @Test
  void sectionWithRowsMayBeNamedLikeASum() throws IOException {
    String text = "section,row,seats,not a sum\nTribune Total,A,5,yes\nTribune Total,B,5,yes";

    assertThat(parseManifest(text, UTF_8).getSections(0).getRowsCount()).isEqualTo(2);
    assertThatIOException()
        .isThrownBy(() -> parseManifest(text + "\nTribune Total,A-B,10", UTF_8))
        .withMessageContainingAll("line 4", "'Tribune Total'", "--total-seats");
  }

  @Test
  void acceptsNotesWithASumWordOrAQuotationMark() throws IOException {
    String text =
        "section,seats,notes\nNorth,5,40 in total with fees\nSouth,6,\"\"\"\"\nEast,7,\"bar, wc,\"";

    assertThat(parseManifest(text, UTF_8).getSectionsCount()).isEqualTo(3);
  }

  @Test
  void acceptsASponsorsNameAndANoteOfTwoLines() throws IOException {
    String text = "notes,section,seats\n\"bar, shop\nwc, exit\",North,5\n,TotalEnergies Terrace,6";

    assertThat(parseManifest(text, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFSection,Row,Seat\n",
        "\uFEFF\"Section\",\"Row\",\"Seat\"\n",
        "SECTION,ROW,SEAT\n",
        "Section name,Row,Seat No.,Notes\n",
        "\uFEFF"
      })
  void readsConcatenatedFiles(String secondHeader) throws IOException {
    String firstFile = "Section,Row,Seat\nS,1,1\n";

    assertThat(parseManifest(firstFile + secondHeader + "S,1,2", UTF_8))
        .isEqualTo(parseManifest(firstFile + "S,1,2", UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seats/Lawn,,500/Lawn East,,400",
        "seats/S,A,10/S,B,10/S,C,10/S,D,20/T,A,10",
        "seats/Box 1,A,4/Box 2,A,4",
        "notes,seats/S,A,\"near bar/exit, stairs, left\",10/T,A,,3",
        "seats/Stalls,A,12/Stalls,B,13/Box,A,6/Box,B,6",
        "seats/Stalls,A,12/Stalls,B,12/Box,A,6/Box,B,6",
        "seats/S,A,5/S,A,10/S,A,5/S,B,7/T,A,3",
        "seats,tier/S,A,2,wheelchair/S,A,4,P1/S,A,2,wheelchair/S,B,14,P1/T,C,15,P1",
        "seats/S,A,20/S,B,20/S,C,20/Standing,,40",
        "seats/S,VII,20/S,VIII,20/T,Fila A,9/T,Fila B,9",
        "seats/S,А,20/S,Б,20/T,あ,9/T,い,9/T,A列,7/T,B列,7",
        "seat/Section,Row,7/Seats,A,1/Seats,A,WC",
        "seat,type,parent/S,A,W1,seat,section/T,A,1,seat,section",
      })
  void acceptsLinesThatResembleSumsHeadersOrRecords(String lines) throws IOException {
    SeatMap map = parseManifest("section,row," + lines.replace('/', '\n'), UTF_8);

    assertThat(map.getSectionsCount()).isEqualTo(2);
  }

  /** Each manifest lists {@code listedSeats} in one reading, and another number in the other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          seats/Lawn,,500/Lawn East,,500 | 1000 | line 2: section 'Lawn' could be a sum
          seats/Parter,,100/Parter razem,,100 | 200 | line 2: section 'Parter' could be a sum
          seats/Floor,,100/Floor (all),,100/Circle,A,5 | 205 | line 2: section 'Floor' could be a sum
          seats/North,A,10/South,A,10/Arena,,20 | 40 | line 4: section 'Arena' could be a sum
          seats/Arena,,21/North,A,10/South,A,11 | 42 | line 2: section 'Arena' could be a sum
          seats/A,1,20/Standing,,20 | 40 | line 3: section 'Standing' could be a sum
          seats/S,A,10/T,A,3/S,B,11/U,A,4/Razem,,21 | 49 | line 6: section 'Razem' could be a sum
          seats/S,A,10/S,B,11/S,Razem,21/T,A,3 | 45 | line 4: row 'Razem' could be a sum
          seats/S,A,10/S,Razem,10/T,A,3 | 23 | line 3: row 'Razem' could be a sum
          seats/S,A,10/S,B,11/T,A,3/T,B,4/Razem,S,21/Razem,T,7 | 56 | line 6: row 'S' could be a sum
          seats,tier/S,A,10,P1/T,A,3,P2/U,A,11,P1/V,A,4,P2/Cena,,21 | 49 | line 6: section 'Cena' could be a sum
          seats/S,A,10/S,B,11/T,A,3/Razem,1,21/Razem,2,3 | 48 | line 5: row '1' could be a sum
          seats/S,1,10/S,2,12/S,Σ,22/T,1,3 | 47 | line 4: row 'Σ' could be a sum
          seats/S,A,6/S,A,4/S,A,10/S,B,3 | 23 | line 4: row 'A' could be a sum
          seat/S,A,1/S,A,2/S,A,3/S,Razem,3 | 4 | line 5: row 'Razem' could be a sum
          seats/Tribune Total,A,5 | 5 | line 2: section 'Tribune Total' could be a sum
          seat/S,1,1/Section,Row No,Seat Num/T,1,7 | 3 | line 3: seat 'Seat Num' could be a repeated header
          seat/S,1,1/Blok,Rząd,Nr/T,1,7 | 3 | line 3: seat 'Nr' could be a repeated header
          seat/S,1,1/Column1,Column2,Column3/T,1,7 | 3 | line 3: seat 'Column3' could be a repeated header
          seats,notes/S,A,5,"prices/10.00,20.00,30.00,40.00"/T,A,5 | 10 | line 2: a quoted cell could contain
          seats,notes/S,A,10,"Restricted view/Seats 3, 4, 5, 6"/S,B,10,x | 20 | line 2: a quoted cell could contain
          """)
  void loadsAnAmbiguousLineOnlyWithTheMatchingTotal(String lines, long listedSeats, String problem)
      throws IOException {
    String text = "section,row," + lines.replace('/', '\n');

    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, UTF_8))
        .withMessageContainingAll(problem, "--total-seats");
    totalSeats = Optional.of(listedSeats - 1);
    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, UTF_8))
        .withMessageContainingAll(problem, "lists " + listedSeats + " seats");
    totalSeats = Optional.of(listedSeats);
    assertThat(
            parseManifest(text, UTF_8).getSectionsList().stream()
                .mapToLong(
                    section ->
                        section.getSeats()
                            + section.getRowsList().stream().mapToInt(Row::getSeats).sum())
                .sum())
        .isEqualTo(listedSeats);
  }

  /** WRONG-328. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Seat(s)/S,A,1/S,A,2/S,A,3/S,A,4 | 10 | line 3: Seat(s) '2' could be a seat's number
          Seat(s)/S,A,7/S,B,9 | 16 | line 2: Seat(s) '7' could be a seat's number
          Seats/S,A,1/S,A,2 | 3 | line 3: seats '2' could be a seat's number
          Seats/S,A,11/S,A,9/S,A,7/S,A,2 | 29 | line 5: seats '2' could be a seat's number
          Seats,tier/S,A,1,a/S,A,2,b/S,A,3,c/S,A,4,d | 10 | line 5: seats '4' could be a seat's number
          """)
  void loadsCountsThatCouldBeSeatNumbersOnlyWithTheMatchingTotal(
      String lines, long listedSeats, String problem) throws IOException {
    loadsAnAmbiguousLineOnlyWithTheMatchingTotal(lines, listedSeats, problem);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first seat,Seat(s)/S,A,1,7/S,B,1,9",
        "seats,aisle after/S,A,4,yes/S,A,5,",
        "seats,tier/S,A,3,wheelchair/S,A,5,P1/S,A,7,P2/S,B,9,P2",
        "seats/S,A,4/S,A,5/S,A,4",
      })
  void acceptsCountsThatAreNoSeatNumbers(String lines) throws IOException {
    SeatMap map = parseManifest("section,row," + lines.replace('/', '\n'), UTF_8);

    assertThat(map.getSections(0).getRows(0).getSeats()).isGreaterThan(6);
  }

  /** WRONG-328. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "10-Jan",
        "Jan-10",
        "01. Okt",
        "10-janv.",
        "03. Mrz",
        "10-Jan-27",
        "1/10/2027",
        "01.10.2027",
        "1月10日",
        "46032",
        "10-sty",
        "10.янв",
        "10-Oca-27",
        "A1-A10",
        "A1 - 10",
        "A-1 to A-9",
        "1〜10",
        "１～１０",
        "1—10",
        "1 bis 10",
        "1 & 2",
        "A-F"
      })
  void loadsALabelThatCouldBeARangeOnlyWithTheMatchingTotal(String label) throws IOException {
    String text = "section,row,seat\nS,A," + label + "\nS,A,11\nS,A,12";

    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, UTF_8))
        .withMessageContaining("line 2: seat '" + label + "' could be a range");
    totalSeats = Optional.of(3L);
    assertThat(parseManifest(text, UTF_8).getSections(0).getRows(0).getLabels(0)).isEqualTo(label);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10 bis", "Box 1", "Seat 10", "AA-10", "R1S10", "R1-S10", "1.5", "10-A"})
  void acceptsALabelOfOneSeat(String label) throws IOException {
    SeatMap map = parseManifest("section,row,seat\nS,A," + label + "\nS,A,11\nS,A,12", UTF_8);

    assertThat(map.getSections(0).getRows(0).getLabels(0)).isEqualTo(label);
  }

  @Test
  void acceptsConsecutiveSeatNumbersThatCouldEachBeADate() throws IOException {
    SeatMap map = parseManifest("section,row,seat\nS,A,46031\nS,A,46032\nS,A,46033", UTF_8);

    assertThat(map.getSections(0).getRows(0).getSeats()).isEqualTo(3);
  }

  /** A standing area has the same text. */
  @Test
  @ExpectedToFail(value = "WRONG-328", withExceptions = AssertionError.class)
  void refusesAWrongSumWithoutATotal() {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("section,row,seats\nS,A,10\nS,B,11\nRazem,,25", UTF_8));
  }

  /** The lengths of two rows have the same text. */
  @Test
  @ExpectedToFail(value = "WRONG-328", withExceptions = AssertionError.class)
  void refusesOneSeatNumberForEachRowWithoutATotal() {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("section,row,seats\nS,A,7\nS,B,12", UTF_8));
  }

  @Test
  void rejectsAnUnambiguousManifestWithAnotherTotal() {
    totalSeats = Optional.of(30L);

    assertThatIOException()
        .isThrownBy(() -> parseManifest("section,row,seats\nS,A,10\nS,B,10", UTF_8))
        .withMessageEndingWith("map.csv: the file lists 20 seats, but --total-seats is 30");
  }

  /** The last line is a wrong sum, and has the text of a standing area or a named row. */
  @ParameterizedTest
  @ValueSource(strings = {"Razem,,25", "S,Razem,25"})
  void totalFindsASumWithAWrongValueAndAnUnknownWord(String sumLine) throws IOException {
    String text = "section,row,seats\nS,A,10\nS,B,11\n";
    totalSeats = Optional.of(21L);

    assertThatIOException()
        .isThrownBy(() -> parseManifest(text + sumLine, UTF_8))
        .withMessageEndingWith("the file lists 46 seats, but --total-seats is 21");
    assertThat(parseManifest(text, UTF_8).getSections(0).getRowsCount()).isEqualTo(2);
  }

  /** Without the step, the section has the text of one with even numbers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1 | [1, 2]", "2 | []", "'' | []"})
  void stepSeparatesTheSeatsOfASectionThatSellsEverySecondSeat(String step, String aisles)
      throws IOException {
    String lines = "section,row,seat,step\nS,A,2,?\nS,A,4,?\nS,A,6,?\nS,B,2,?\nS,B,4,?\nS,B,6,?";

    assertThat(parseManifest(lines.replace("?", step), UTF_8).getSections(0).getRowsList())
        .extracting(row -> row.getAislesAfterList().toString())
        .containsExactly(aisles, aisles);
  }

  /** The first row is the uncertain one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seat/S,V,14/S,V,16 | [1] | []
          seat/S,V,B14/S,V,B16 | [1] | []
          first seat,last seat/S,V,14,14/S,V,16,16 | [1] | []
          seat/S,V,14/S,V,16/S,U,11/S,U,12/S,U,13 | [1] | []
          seat/S,V,14/S,V,16/S,V,18/S,U,11/S,U,12 | [1, 2] | []
          seat/S,V,14/S,V,16/T,A,1/T,A,3/T,A,5 | [1] | []
          seat/S,V,14/S,V,16/S,V,18/S,V,25/S,V,26 | [1, 2, 3] | [3]
          """)
  void loadsARowWithAnUncertainStepOnlyWithTheOption(
      String lines, String aislesAtStep1, String aislesAtStep2) throws IOException {
    String text = "section,row," + lines.replace('/', '\n');

    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, UTF_8))
        .withMessageContainingAll("line 3: row 'V' has seats", "--seat-step");
    seatStep = Optional.of(1);
    assertThat(parseManifest(text, UTF_8).getSections(0).getRows(0).getAislesAfterList())
        .hasToString(aislesAtStep1);
    seatStep = Optional.of(2);
    assertThat(parseManifest(text, UTF_8).getSections(0).getRows(0).getAislesAfterList())
        .hasToString(aislesAtStep2);
  }

  @Test
  void acceptsANoteWhoseSecondLineListsCodes() throws IOException {
    String manifest = "section,row,seats,notes\nS,A,10,\"Use gates\nNW1,NW2,NW3,NW4\"\nT,B,10,";

    assertThat(parseManifest(manifest, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  @Test
  void readsConcatenatedFilesWhoseFirstHeadingContainsTheSeparator() throws IOException {
    String header = "\uFEFF\"Notes, internal\",Section,Row,Seat\n";
    String manifest = header + ",S,1,1\n" + header + ",T,1,1\n";

    assertThat(parseManifest(manifest, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  @Test
  void rejectsARepeatedHeaderOfTwoColumnsWithAnUnknownHeading() {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("Section,Seats\nS,1\nSection,Number\nT,7", UTF_8))
        .withMessageContaining("line 3: seats 'Number' must be a whole number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          seat/S,1,1/Section,Seat,Row/T,7,1 | line 3: seat 'Row' could be a repeated header
          seat/S,1,1/Section,Row,Number/T,1,7 | line 3: seat 'Number' could be a repeated header
          seat/S,1,1/Block,Row,Seat/T,1,7 | line 3: seat 'Seat' could be a repeated header
          seat/S,1,1/Section,Row,Seats/T,1,7 | line 3: seat 'Seats' could be a repeated header
          first seat,last seat,seats,notes/S,A,,,10,"side view/T,B,,,10,/U,C,,,10,width 18" | line 2: a quoted cell could contain further lines
          seats,notes/S,A,10.0,"side view/T,B,10.0,/U,C,10.0,width 18" | line 2: a quoted cell could contain further lines
          seat,notes/S,A,AA1,"side view/T,A,AA-2,width 18" | line 2: a quoted cell could contain further lines
          seat,notes/S,A,left,"side view/S,A,right,width 18" | line 2: a quoted cell could contain further lines
          seats/Parter,A,20/PARTER RAZEM,,20/Balkon,A,5 | line 3: section 'PARTER RAZEM' could be a sum
          price/S,A,1 | has no header line
          seat | has no seats
          seat,Seat No./S,A,1,1 | line 1: the columns 'seat' and 'Seat No.' have the same meaning
          seat/S,A,1//S,A,1 | line 4: row 'A' already has seat 1, from line 2
          seat/S,A,1/,B,1 | line 3: the section is empty
          seat/S,A,1/s,B,1 | line 3: section 's' is spelled 'S' on line 2
          seat/S,,1 | line 2: section 'S' needs a row
          seat/S,A,1-12 | line 2: seat '1-12' must be one seat
          seat/S,A,1/S,A,10/S,A,2 | line 2: row 'A' has its seats sorted as text
          seat/S,A,B1/S,A,B10/S,A,B2 | line 2: row 'A' has its seats sorted as text
          seat/S,A,1/S,A,10/S,A,1A/S,A,2 | line 2: row 'A' has its seats sorted as text
          seat/S,A,1/S,A,10/S,A,2/S,A,W1/S,A,WC | line 2: row 'A' has its seats sorted as text
          seats/S,A,10/S,B,10/T,A,8/T,B,8/Total,S,20/Total,T,16 | line 6: section 'Total' could be a sum
          seats/S,A,10/S,B,10/T,A,9/S,Total seats,20 | line 5: row 'Total seats' could be a sum
          tier,seats/S,A,P1,6/S,A,P2,4/S,A,Total,10 | line 4: tier 'Total' could be a sum
          zone,seats/S,A,left,6/S,A,right,4/S,A,Row total,10 | line 4: zone 'Row total' could be a sum
          seat/S,A,1/S,A,2/S,A,Total | line 4: seat 'Total' could be a sum
          seats/S,A,10/S,B,10/Zwischensumme,,19 | line 4: section 'Zwischensumme' could be a sum
          door,level,seats,tier/S,A,n,1,20,2/S,B,",",20,2 | line 3: two ditto marks
          door,level,gate,seats,tier/S,A,n,1,g,20,2/S,B," ,1, ",20,2 | line 3: two ditto marks
          seats,door,a,b,c/S,A,5,"/",B,5 | line 2: a quoted cell could contain further lines
          seats/S,A,5/\"\"\"\",B,5 | line 3: section '"' is a ditto mark
          seats,tier/S,A,5,P1/S,B,5,〃 | line 3: category '〃' is a ditto mark
          seats/S,A,5/",B,5/",C,5 | line 3: two ditto marks
          seats/S,A,10/S,B,10/S Total,A-B,20/T,A,8/T Total,A,8 | line 4: section 'S Total' could be a sum
          seats/S,A,10/Subtotal,1,10/T,A,8/T,B,8/Subtotal,2,16 | line 3: section 'Subtotal' could be a sum
          seats,notes/S,A,5,"/S,B,5,"/S,C,5 | line 2: two ditto marks
          seats,notes/S,A,5," (left only)/S,B,5,/S,C,5,"/S,D,5 | line 2: a quoted cell could contain further lines
          seats,notes/S,A, 10 ,"side view/S,B, 10 ,/S,C, 10 ,width 18"/S,D, 10 | line 2: a quoted cell could contain further lines
          notes,seats/S,A," left,5/S,B,",5 | line 2: a quoted cell could contain further lines
          seats/1階,A,10/1階,B,10/1階 集計,,20 | line 4: section '1階 集計' could be a sum
          seats/1階,A,10/1階,B,10/1階計,,20 | line 4: section '1階計' could be a sum
          seats/Parter,A,10/Parter,B,10/Parter razem,,20/Balkon,A,8 | line 4: section 'Parter razem' could be a sum
          seats/1階,A,10/1階,B,10/1階,計,20 | line 4: row '計' could be a sum
          seat/S,A,1/S,"A,2/S,A,3 | line 3: Missing closing quote
          seat/S,12345678901234567,1 | line 2: row '12345678901234567' is longer than 16 bytes
          seats/S,A,ten | line 2: seats 'ten' must be a whole number from 1 to 1000
          seats/S,,1.200 | line 2: seats '1.200' must be a whole number
          seats/S,,1,200 | line 2: it has 4 cells, but the header has 3
          seats/S,A,600/S,A,600 | line 3: row 'A' has more than 1000 seats
          seats/S,A,5/S,,5 | line 3: section 'S' is also on line 2
          seats/S,A,10/S,B,10/Total seats,,20 | line 4: section 'Total seats' could be a sum
          seats/Gesamt,,20/S,A,10/S,B,10 | line 2: section 'Gesamt' could be a sum
          seats/R,A,3/S,A,10/S,B,10/S,Total S,20 | line 5: row 'Total S' could be a sum
          seats/S,A,10/S,B,10/Total,2,20 | line 4: section 'Total' could be a sum
          first seat,last seat,seats/S,A,5,2/S,A,,,2 | line 3: seats '2' cannot continue downwards from 2
          seats/S,A,5/Grand Total,,5 | line 3: section 'Grand Total' could be a sum
          first seat,last seat,seats/S,A,1,9,5 | line 2: seats '5' differs from the 9 seats
          first seat,last seat,step/S,A,1,8,2 | line 2: step '2' does not lead from 1 to 8
          seat,restricted/S,A,1,yes | line 2: restricted 'yes' needs a category
          seat,aisle after/S,A,1,6 | line 2: aisle after '6' must be yes, no or empty
          seat,tier,restricted/S,A,1,P1,yes/S,A,2,P1 | line 3: category 'P1' is restricted on only one of lines 2 and 3
          """)
  void namesTheLineAndTheCause(String lines, String expected) {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("section,row," + lines.replace('/', '\n'), UTF_8))
        .withMessageContainingAll("map.csv", expected);
  }
}
