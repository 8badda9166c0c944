package io.sunlog.cli.inventory;

import java.text.Normalizer;
import java.util.regex.Pattern;

/** Recognizes a seat label that could also name several seats. */
final class SeatRanges {
  private static final String SEPARATOR =
      "(?:[^\\p{L}\\p{N}]+|[\\p{IsHan}\\p{IsHiragana}ー]+| ?(?:to|thru|through|and|bis|und|à|et) ?"
          + "| (?:a|al|y|e|tot|t/m|till|do) )";

  /** As A1-A10, 1〜10 and 1/10/2027, but not R1-S10, whose parts have different prefixes. */
  private static final Pattern RANGE =
      Pattern.compile(
          "(?iu)(\\p{L}*)\\P{Alnum}?\\d+\\p{L}?"
              + SEPARATOR
              + "(?:\\1\\P{Alnum}?)?\\d.*|[a-z](?: ?[\\p{Pd}~] ?|\\.\\.| to )[a-z]");

  /** Such as a table's number and a seat's. */
  private static final Pattern DECIMAL = Pattern.compile("\\d+(\\.\\d+|,00?)");

  /** Abbreviations of months in western European languages. The runtime has no locale data. */
  private static final String MONTH =
      "(?:janv?|jän|ene|gen|febr?|févr?|fev|m[aä]r[stz]?|mr[tz]|a[pbv]r|ma[yijg]|mei|jun[ie]?|juin"
          + "|giu|jul[iy]?|juil|lug|aug|août|ago|sept?|set|o[cktu]t|nov|d[eéi][cz])\\.?";

  /** A spreadsheet saves a typed 1-10 as a date, such as 10-Jan, 01. Okt or Jan-10. */
  private static final Pattern DATE =
      Pattern.compile(
          "(?iu)\\d{1,2}[-./ ]*" + MONTH + "(?:[-/ ]\\d{2,4})?|" + MONTH + "[-/ ]\\d{1,4}");

  /** A day and the month of any language, as 10-sty. */
  private static final Pattern DAY_AND_WORD =
      Pattern.compile("\\d{1,2}[-./] ?[\\p{L}\\p{M}]{3,}\\.?(?:[-./ ]\\d{2,4})?");

  // A spreadsheet's numbers of the days from 2000 through 2099.
  private static final int MIN_DATE_NUMBER = 36_526;
  private static final int MAX_DATE_NUMBER = 73_050;

  private SeatRanges() {}

  static boolean isPossibleDate(int number) {
    return MIN_DATE_NUMBER <= number && number <= MAX_DATE_NUMBER;
  }

  static boolean isPossibleRange(String label) {
    String text = Normalizer.normalize(label, Normalizer.Form.NFKC);
    return (RANGE.matcher(text).matches() && !DECIMAL.matcher(text).matches())
        || DATE.matcher(text).matches()
        || DAY_AND_WORD.matcher(text).matches();
  }
}
