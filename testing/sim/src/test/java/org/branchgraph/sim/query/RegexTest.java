package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.query.SmallRiver.ask;
import static org.branchgraph.sim.query.SmallRiver.expect;
import static org.branchgraph.sim.query.SmallRiver.expectRefusal;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.regex.Pattern;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Query;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

class RegexTest {
  private static final List<String> ATOMS =
      List.of(
          "R", "R", "r", "i", "[Rr]", "[Rr]", "(?i:r)", "(?i:ri)", "[^R]", "[|r]", "[]|]", "\\|",
          "\\Q|\\E", ".", "\\p{Lu}", "\\w", "[i-r]");
  private static final List<String> COUNTS =
      List.of("", "", "", "", "*", "+", "?", "{2}", "{1,2}?");

  @Test
  void generatedExpressionsMatchWhatJavaMatches() {
    List<String> letters = List.of("", "R", "r", "i", "I", "|");
    List<String> texts =
        Lists.cartesianProduct(letters, letters, letters).stream()
            .map(parts -> String.join("", parts))
            .distinct()
            .toList();
    Seeds.run(
        1,
        world -> {
          SimTransaction tx = SmallRiver.in(world).weak();
          for (int i = 0; i < 3000; i++) {
            String regex = alternatives(world, 2);
            Query.Builder query =
                Query.newBuilder()
                    .setText("RETURN [t IN split($texts, ',') WHERE t =~ $regex]")
                    .addAllParameterNames(List.of("texts", "regex"))
                    .addParameters(Datum.newBuilder().setText(String.join(",", texts)))
                    .addParameters(Datum.newBuilder().setText(regex));
            assertThat(tx.query(query).getFirst().getFirst())
                .as(regex)
                .isEqualTo(
                    texts.stream().filter(Pattern.compile(regex).asMatchPredicate()).toList());
          }
        });
  }

  private static String alternatives(World world, int depth) {
    StringBuilder regex = new StringBuilder();
    for (int atoms = 1 + world.random().nextInt(5); atoms > 0; atoms--) {
      boolean nests = depth > 0 && world.chance(0.15);
      regex.append(nests ? "(" + alternatives(world, depth - 1) + ")" : world.pick(ATOMS));
      // Java ends a counted group early at an empty match.
      regex.append(world.pick(nests ? COUNTS.subList(0, 7) : COUNTS));
      regex.append(world.chance(0.4) ? "|" : "");
    }
    return regex.toString();
  }

  @Test
  void countsInARowAddUpAndOnlyNestedOnesMultiply() {
    ask(
        tx -> {
          String uuid = "RETURN '123e4567-e89b-12d3-a456-426614174000' =~ ";
          expect(tx, uuid + "'#{8}-#{4}-#{4}-#{4}-#{12}'".replace("#", "[0-9a-f]"), "[[true]]");
          expect(tx, uuid + "'#{8}-#{4}-#{4}-#{4}-#{12}'".replace("#", "(\\d|[a-f])"), "[[true]]");
          expectRefusal(tx, uuid + "'(((a{1000}){1000})[)]){1000}'", "too high");
          expectRefusal(tx, uuid + "'a{1000}(?i){1000}\\Q\\E{1000}'", "too high");
          expect(tx, uuid + "'(\\w|-|\\.){1,255}'", "[[true]]");
          expectRefusal(tx, uuid + "'a|*'", "malformed");
        });
  }

  @Test
  void onlyLettersThatTheLibraryCannotFoldAreRefused() {
    ask(
        tx -> {
          expect(
              tx, "RETURN 'Tone-川' =~ '(?i)TONE-川', '川' =~ '(?i)[一-\\x{9fff}]'", "[[true, true]]");
          for (String letter :
              List.of("[a-川]", "\\x{1c80}", "\\Q\u1c80\\E", "[\\x00-\\x{ffff}]", "[^]-\\川]")) {
            expectRefusal(tx, "RETURN 'a' =~ '(?i)" + letter + "'", "U+1C80");
          }
        });
  }
}
