package org.branchgraph.core.query.function;

import java.util.Locale;
import java.util.function.UnaryOperator;
import org.branchgraph.core.query.value.Meter;

/** Changes the case of a text in pieces, since Java takes quadratic time for some letters. */
final class LetterCase {
  private static final int PIECE_CHARS = 256;

  /** The punctuation that Unicode counts as case-ignorable. */
  private static final String WITHIN_WORDS =
      "'.:\u00b7\u0387\u055f\u05f4\u2018\u2019\u2024\u2027\ufe13\ufe52\ufe55\uff07\uff0e\uff1a";

  private LetterCase() {}

  static String upper(String text, Meter meter) {
    return inPieces(text, piece -> piece.toUpperCase(Locale.ROOT), meter);
  }

  /** Only the sigma depends on its neighbours, so it is settled first, by Unicode's rule. */
  static String lower(String text, Meter meter) {
    StringBuilder settled = new StringBuilder(text);
    for (int at = text.indexOf('Σ'); at >= 0; at = text.indexOf('Σ', at + 1)) {
      meter.tick(1);
      boolean endsWord =
          isCasedNext(text, at, false, meter) && !isCasedNext(text, at + 1, true, meter);
      settled.setCharAt(at, endsWord ? 'ς' : 'σ');
    }
    return inPieces(settled, piece -> piece.toLowerCase(Locale.ROOT), meter);
  }

  private static boolean isCasedNext(String text, int from, boolean forwards, Meter meter) {
    for (int at = from; forwards ? at < text.length() : at > 0; meter.tick(1)) {
      int letter = forwards ? text.codePointAt(at) : text.codePointBefore(at);
      if (!isIgnorable(letter)) {
        return Character.isLowerCase(letter)
            || Character.isUpperCase(letter)
            || Character.isTitleCase(letter);
      }
      at += (forwards ? 1 : -1) * Character.charCount(letter);
    }
    return false;
  }

  private static boolean isIgnorable(int letter) {
    return switch (Character.getType(letter)) {
      case Character.NON_SPACING_MARK,
          Character.ENCLOSING_MARK,
          Character.FORMAT,
          Character.MODIFIER_LETTER,
          Character.MODIFIER_SYMBOL ->
          true;
      default -> WITHIN_WORDS.indexOf(letter) >= 0;
    };
  }

  private static String inPieces(CharSequence text, UnaryOperator<String> function, Meter meter) {
    StringBuilder result = new StringBuilder();
    for (int from = 0; from < text.length(); ) {
      int to = Math.min(text.length(), from + PIECE_CHARS);
      to += to < text.length() && Character.isLowSurrogate(text.charAt(to)) ? 1 : 0;
      String piece = function.apply(text.subSequence(from, to).toString());
      meter.allocateChars(3L * piece.length());
      meter.tick(piece.length() / 4);
      result.append(piece);
      from = to;
    }
    return result.toString();
  }
}
