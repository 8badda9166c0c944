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
import java.util.ArrayList;
import java.util.List;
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

  private final List<String> warnings = new ArrayList<>();

  private SeatMap parseManifest(String text, Charset charset) throws IOException {
    Path file = Files.writeString(directory.resolve("map.csv"), text, charset);
    return SeatManifest.buildSeatMap(ManifestTable.readFile(file).lines(), warnings::add);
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
          seat,seats/S,A,12/S,A,12A/S,A,,2 | seats: 4 labels: ['12', '12A', '13', '14']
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
          seat/S,A,3/S,A,1/S,A,101/S,A,102/S,A,103/S,A,104 | [2]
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
          seats,notes/S,A,10,"Restricted view/Seats 3, 4, 5, 6"/S,B,10,x | []
          seat/S,A,1/S,A,2/S,A,3A/S,A,3B/S,A,4A/S,A,4B/S,A,7/S,A,8/S,A,9 | [6]
          seat/S,A,6/S,A,5/S,A,3B/S,A,3A/S,A,2/S,A,1 | [2]
          seats/S,A,10/S,B,10/S standing,,15/Zone 1,,5/Zone 10,,5/時計,A,4 | []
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
        .withMessageContainingAll("line 4", "'Tribune Total'", "yes in a column 'not a sum'");
  }

  @Test
  void acceptsNotesWithASumWordOrAQuotationMark() throws IOException {
    String text =
        "section,seats,notes\nNorth,5,40 in total with fees\nSouth,6,\"\"\"\"\nEast,7,\"bar, wc,\"";

    assertThat(parseManifest(text, UTF_8).getSectionsCount()).isEqualTo(3);
  }

  @Test
  void acceptsASponsorsNameAndANoteOfTwoLines() throws IOException {
    String text = "notes,section,seats\n\"bar, shop\nwc, exit\",North,5\n,TotalEnergies Terrace,5";

    assertThat(parseManifest(text, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  @Test
  void warnsOfASectionWithOnlyTheValueOfASum() throws IOException {
    parseManifest("section,row,seats\nS,A,10\nS,B,10\nHouse,,20", UTF_8);

    assertThat(warnings).singleElement().asString().contains("line 4", "'House'", "may be a sum");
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
        "seats/Lawn,,500/Lawn East,,500",
        "seats/LAWN,,500/LAWN 2,,500",
        "seats/Floor,,50/Floor all ages,,50",
        "seats/A,1,20/Standing,,20",
        "seats/Stalls,A,20/Rear stalls,,20",
        "seat/Section,Row,1/Seats,A,WC",
        "seat,type,parent/S,A,WC,seat,section/T,A,1,seat,section",
        "seats,notes/S,A,5,\"prices/10.00,20.00,30.00,40.00\"/T,A,5"
      })
  void acceptsLinesThatResembleSumsHeadersOrRecords(String lines) throws IOException {
    SeatMap map = parseManifest("section,row," + lines.replace('/', '\n'), UTF_8);

    assertThat(map.getSectionsCount()).isEqualTo(2);
  }

  @Test
  void warnsOfGeneralAdmissionThatRepeatsANameAndACount() throws IOException {
    parseManifest("section,seats\nLawn,500\nLawn East,500\nZone 1,5\nZone 10,5", UTF_8);

    assertThat(warnings).singleElement().asString().contains("line 3", "may be a sum of 'Lawn'");
  }

  @Test
  @ExpectedToFail(value = "OTHER-53", withExceptions = IOException.class)
  void acceptsANoteWhoseSecondLineListsCodes() throws IOException {
    String manifest = "section,row,seats,notes\nS,A,10,\"Use gates\nNW1,NW2,NW3,NW4\"\nT,B,10,";

    assertThat(parseManifest(manifest, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(value = "OTHER-53", withExceptions = IOException.class)
  void readsConcatenatedFilesWhoseFirstHeadingContainsTheSeparator() throws IOException {
    String header = "\uFEFF\"Notes, internal\",Section,Row,Seat\n";
    String manifest = header + ",S,1,1\n" + header + ",T,1,1\n";

    assertThat(parseManifest(manifest, UTF_8).getSectionsCount()).isEqualTo(2);
  }

  /** The lines have the same form as those of the real sections Lawn and Lawn East. */
  @Test
  @ExpectedToFail(value = "WRONG-59", withExceptions = AssertionError.class)
  void rejectsASubtotalOfGeneralAdmissionWithoutAKnownWord() {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("section,seats\nParter,100\nParter razem,100", UTF_8))
        .withMessageContaining("line 3: section 'Parter razem' is a sum");
  }

  @Test
  @ExpectedToFail(value = "WRONG-59", withExceptions = AssertionError.class)
  void rejectsARepeatedHeaderWithOneKnownHeading() {
    String manifest = "Section,Row,Seat\nS,1,1\nSection,Row No,Seat Num\nT,1,7";

    assertThatIOException()
        .isThrownBy(() -> parseManifest(manifest, UTF_8))
        .withMessageContaining("line 3: this header has other columns");
  }

  @Test
  void rejectsARepeatedHeaderOfTwoColumnsWithAnUnknownHeading() {
    assertThatIOException()
        .isThrownBy(() -> parseManifest("Section,Seats\nS,1\nSection,Number\nT,7", UTF_8))
        .withMessageContaining("line 3: seats 'Number' must be a whole number");
  }

  /** "Arena" is the venue's total here. Another venue's standing area gives the same file. */
  @Test
  @ExpectedToFail(value = "WRONG-9", withExceptions = AssertionError.class)
  void rejectsASumWithoutAKnownWordOrItsSectionsName() {
    String text = "section,row,seats\nNorth,A,10\nSouth,A,10\nArena,,20";

    assertThatIOException()
        .isThrownBy(() -> parseManifest(text, UTF_8))
        .withMessageContaining("line 4: section 'Arena' is a sum");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          seat/S,1,1/Section,Seat,Row/T,7,1 | line 3: this header has other columns
          seat/S,1,1/Section,Row,Number/T,1,7 | line 3: this header has other columns
          seat/S,1,1/Block,Row,Seat/T,1,7 | line 3: this header has other columns
          seat/S,1,1/Section,Row,Seats/T,1,7 | line 3: this header has other columns
          first seat,last seat,seats,notes/S,A,,,10,"side view/T,B,,,10,/U,C,,,10,width 18" | line 2: a quoted cell contains another line of cells
          seats,notes/S,A,10.0,"side view/T,B,10.0,/U,C,10.0,width 18" | line 2: a quoted cell contains another line of cells
          seat,notes/S,A,AA1,"side view/T,A,AA-2,width 18" | line 2: a quoted cell contains another line of cells
          seat,notes/S,A,left,"side view/S,A,right,width 18" | line 2: a quoted cell contains another line of cells
          seats/Floor,,100/Floor (all),,100/Circle,A,5 | line 3: section 'Floor (all)' is a sum
          seats/Parter,A,20/PARTER RAZEM,,20/Balkon,A,5 | line 3: section 'PARTER RAZEM' is a sum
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
          seats/S,A,10/S,B,10/T,A,8/T,B,8/Total,S,20/Total,T,16 | line 6: section 'Total' is a sum
          seats/S,A,10/S,B,10/T,A,9/S,Total seats,20 | line 5: row 'Total seats' is a sum
          tier,seats/S,A,P1,6/S,A,P2,4/S,A,Total,10 | line 4: tier 'Total' is a sum
          zone,seats/S,A,left,6/S,A,right,4/S,A,Row total,10 | line 4: zone 'Row total' is a sum
          seat/S,A,1/S,A,2/S,A,Total | line 4: seat 'Total' is a sum
          seats/S,A,10/S,B,10/Zwischensumme,,19 | line 4: section 'Zwischensumme' is a sum
          door,level,seats,tier/S,A,n,1,20,2/S,B,",",20,2 | line 3: two ditto marks
          door,level,gate,seats,tier/S,A,n,1,g,20,2/S,B," ,1, ",20,2 | line 3: two ditto marks
          seats,door,a,b,c/S,A,5,"/",B,5 | line 2: two ditto marks
          seats/S,A,5/\"\"\"\",B,5 | line 3: section '"' is a ditto mark
          seats,tier/S,A,5,P1/S,B,5,〃 | line 3: category '〃' is a ditto mark
          seats/S,A,5/",B,5/",C,5 | line 3: a quoted cell contains another line of cells
          seats/S,A,10/S,B,10/S Total,A-B,20/T,A,8/T Total,A,8 | line 4: section 'S Total' is a sum
          seats/S,A,10/Subtotal,1,10/T,A,8/T,B,8/Subtotal,2,16 | line 3: section 'Subtotal' is a sum
          seats,notes/S,A,5,"/S,B,5,"/S,C,5 | line 2: a quoted cell contains another line of cells
          seats,notes/S,A,5," (left only)/S,B,5,/S,C,5,"/S,D,5 | line 2: a quoted cell contains another line of cells
          seats,notes/S,A, 10 ,"side view/S,B, 10 ,/S,C, 10 ,width 18"/S,D, 10 | line 2: a quoted cell contains another line of cells
          notes,seats/S,A," left,5/S,B,",5 | line 2: a quoted cell contains another line of cells
          seats/1階,A,10/1階,B,10/1階 集計,,20 | line 4: section '1階 集計' is a sum
          seats/1階,A,10/1階,B,10/1階計,,20 | line 4: section '1階計' is a sum
          seats/Parter,A,10/Parter,B,10/Parter razem,,20/Balkon,A,8 | line 4: section 'Parter razem' is a sum
          seats/1階,A,10/1階,B,10/1階,計,20 | line 4: row '計' is a sum
          seat/S,A,1/S,"A,2/S,A,3 | line 3: Missing closing quote
          seat/S,12345678901234567,1 | line 2: row '12345678901234567' is longer than 16 bytes
          seats/S,A,ten | line 2: seats 'ten' must be a whole number from 1 to 1000
          seats/S,,1.200 | line 2: seats '1.200' must be a whole number
          seats/S,,1,200 | line 2: it has 4 cells, but the header has 3
          seats/S,A,600/S,A,600 | line 3: row 'A' has more than 1000 seats
          seats/S,A,5/S,,5 | line 3: section 'S' is also on line 2
          seats/S,A,10/S,B,10/Total seats,,20 | line 4: section 'Total seats' is a sum
          seats/Gesamt,,20/S,A,10/S,B,10 | line 2: section 'Gesamt' is a sum
          seats/R,A,3/S,A,10/S,B,10/S,Total S,20 | line 5: row 'Total S' is a sum
          seats/S,A,10/S,B,10/Total,2,20 | line 4: section 'Total' is a sum
          first seat,last seat,seats/S,A,5,2/S,A,,,2 | line 3: seats '2' cannot continue downwards from 2
          seats/S,A,5/Grand Total,,5 | line 3: section 'Grand Total' is a sum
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
