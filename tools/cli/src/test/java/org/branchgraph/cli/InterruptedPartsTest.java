package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.junit.jupiter.api.Test;

/** Parts that die in the middle of their files still give what a whole import gives. */
class InterruptedPartsTest extends Imports {
  private static final Pattern WAITING = Pattern.compile("waiting for part \\S+ \\((.+)\\)");

  private static final List<List<String>> COLUMNS =
      List.of(
          List.of("1", "2", "", "NA"),
          List.of("1.5", "2.5", "3", ""),
          List.of("007", "012", "13"),
          List.of("true", "false", ""),
          List.of("Alder", "Mill Creek", "NA"));

  /** A river downstream, one upstream, reaches between junctions, and a table of links. */
  private static final List<String> ENDS =
      List.of("id --target-column to", "to --target-column id", "from --target-column to", "");

  @Test
  void randomTablesGiveTheSameGraphOrARefusal() {
    int loaded = 0;
    for (int seed = 0; seed < 16; seed++) {
      var random = new Random(seed * 7919L);
      String command = "import --no-attach" + tables(random, ENDS.get(seed % ENDS.size()));
      takeEmptyBranch();
      Cli whole = run(command);
      List<Object> expected = graph();
      takeEmptyBranch();
      Cli part = inInterruptedParts(command, random);
      String story = "seed %s: %s / %s".formatted(seed, whole.err(), part.err());
      if (part.exitCode() == 0) {
        assertThat(whole.exitCode()).as(story).isZero();
        assertThat(graph()).as(story).isEqualTo(expected);
        loaded++;
      } else if (whole.exitCode() == 0) {
        assertThat(part.err()).as(story).contains("in another file; give its type");
      }
    }
    assertThat(loaded).isBetween(6, 15);
  }

  private Cli inInterruptedParts(String command, Random random) {
    for (int turn = 0; ; turn++) {
      Cli part = untilItWaits(command, "--part", turn % 2 + 1 + "/2");
      Matcher waiting = WAITING.matcher(part.err());
      if (!waiting.find()) {
        return part;
      } else if (List.of("entities", "links").contains(waiting.group(1)) && random.nextBoolean()) {
        takeBackSomeOf(waiting.group(1), random);
      }
    }
  }

  /** Leaves what the first part to take a step would have left, had it been killed within it. */
  private void takeBackSomeOf(String step, Random random) {
    Branch ledger = branch.database().branch("import-in-parts-" + branch.id());
    try (var marks = ledger.transaction(STRONG);
        var rows = branch.transaction(STRONG)) {
      marks
          .scan("Mark")
          .map(Entity::id)
          .filter(id -> id.startsWith(step + "/") || id.equals("has " + step))
          .forEach(marks::delete);
      marks.commit();
      for (Object each : graph()) {
        if (each instanceof Link link && random.nextBoolean()) {
          rows.unlink(link.source(), link.type(), link.target(), link.key());
        } else if (each instanceof Entity entity
            && step.equals("entities")
            && !entity.id().equals("root")
            && random.nextBoolean()) {
          rows.delete(entity.id());
        }
      }
      rows.commit();
    }
  }

  /** With the kept flags and the names of the tables, which a digest leaves out. */
  private List<Object> graph() {
    return branch.run(
        STRONG,
        tx -> {
          List<Object> all = new ArrayList<>();
          tx.forEach(tx.scan(null).map(Entity::id).sorted().toList(), all::add, all::add);
          return all;
        });
  }

  private String tables(Random random, String ends) {
    var options = new StringBuilder(ends.isEmpty() ? "" : " --source-column " + ends);
    options.append(
        pick(random, List.of("", " --missing skip", " --missing skip --split-ends space")));
    List<String> cells = pick(random, COLUMNS);
    for (int file = 0; file < 2; file++) {
      var entities = new StringBuilder("id,type,from,to,value\n");
      var links = new StringBuilder("source,target,key,value\n");
      for (int id = 4 * file; id < 4 * file + 4; id++) {
        String to =
            random.nextInt(8) == 0
                ? pick(random, List.of("", "ghost", "r1 r2", "root"))
                : "r" + random.nextInt(8);
        entities.append(
            "r%s,Reach,r%s,%s,%s\n".formatted(id, random.nextInt(8), to, pick(random, cells)));
        links.append(
            "r%s,%s,%s,%s\n"
                .formatted(id, to, pick(random, List.of("", "k1")), pick(random, cells)));
      }
      Path rows = file(entities.toString());
      options.append(
          " --entities %s --links %s"
              .formatted(rows, ends.isEmpty() ? file(links.toString()) : rows));
    }
    return options.toString();
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
