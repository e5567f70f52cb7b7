package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.branchgraph.sim.Seeds;
import org.junit.jupiter.api.Test;

/**
 * Random stories around collected entities that an older fork still has, whose ids are deleted and
 * used again. Each step gives what it gives without collection, or lists a conflict more.
 */
class StoryTwinsTest {
  private static final List<String> BRANCHES = List.of("main", "s", "k");
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final List<String> OPENING =
      List.of("s fork main", "k fork main old", "k edit link root a");
  private static final int STEPS = 20;

  @Test
  void idsThatAreDeletedAndUsedAgainMergeAsWithoutCollection() {
    var stories = new AtomicInteger();
    var cutShort = new AtomicInteger();
    Seeds.run(
        24,
        world -> {
          stories.incrementAndGet();
          Story story = new Story(world, "collected", true);
          Story twin = new Story(world, "plain", false);
          Teller teller = new Teller(new Choices(world.seed()), story, twin);
          List<String> steps = new ArrayList<>();
          for (int i = 0; i < STEPS; i++) {
            steps.add(i < OPENING.size() ? OPENING.get(i) : teller.next("n" + i));
            Story.Result got = story.take(steps.getLast());
            Story.Result wanted = twin.take(steps.getLast());
            String told = String.join("; ", steps);
            if (!got.conflicts().equals(wanted.conflicts())) {
              assertThat(got.conflicts())
                  .as(told)
                  .containsAll(wanted.conflicts())
                  .hasSizeGreaterThan(wanted.conflicts().size());
              cutShort.incrementAndGet();
              // The two have taken different ways.
              break;
            }
            assertThat(got.graph().live()).as(told).isEqualTo(wanted.graph().live());
            assertThat(got.graph())
                .as(told)
                .isEqualTo(wanted.graph().only(got.graph().entities()::containsKey));
          }
          story.site().assertSound();
        });
    assertThat(cutShort.get())
        .as("stories with a conflict too many")
        .isLessThanOrEqualTo(3 + stories.get() / 5);
  }

  /** Makes up steps that both clusters accept. */
  private static final class Teller {
    private final Choices choices;
    private final Story story;
    private final Story twin;
    private final Map<String, String> branchOfStep = new LinkedHashMap<>();

    Teller(Choices choices, Story story, Story twin) {
      this.choices = choices;
      this.story = story;
      this.twin = twin;
    }

    String next(String name) {
      if (branchOfStep.isEmpty()) {
        return named(name, "k", "edit delete " + choices.pick(IDS));
      }
      String branch = choices.pick(BRANCHES);
      String side = choices.pick(List.of("", " source", " source", " target"));
      String earlier = choices.pick(List.copyOf(branchOfStep.keySet()));
      boolean isOwn = branch.equals(branchOfStep.get(earlier));
      int dice = choices.random().nextInt(100);
      if (dice < 40) {
        return named(name, branch, "edit " + edit(branch));
      } else if (dice < 65) {
        String source = choices.pick(BRANCHES.stream().filter(b -> !b.equals(branch)).toList());
        return named(name, branch, "merge " + source + side);
      } else if (dice < 70 && !branch.equals("main")) {
        return branch + " rebase" + side;
      } else if (dice < 80 && isOwn) {
        return branch + " reset " + earlier;
      }
      return named(name, branch, (isOwn ? "revert " : "pick ") + earlier + side);
    }

    private String named(String name, String branch, String step) {
      branchOfStep.put(name, branch);
      return "%s: %s %s".formatted(name, branch, step);
    }

    private String edit(String branch) {
      Set<String> shown = story.site().graph(branch).entities().keySet();
      Set<String> inTwin = twin.site().graph(branch).entities().keySet();
      List<String> usable =
          IDS.stream().filter(id -> shown.contains(id) || !inTwin.contains(id)).toList();
      String id = choices.pick(usable);
      String prop = " p=" + choices.random().nextInt(3);
      if (!inTwin.contains(id)) {
        return "create " + id + " T" + prop + choices.pick(List.of("", " x")) + ", keep " + id;
      }
      String other = choices.pick(List.copyOf(shown));
      return choices.pick(
          List.of("delete " + id, "delete " + id, "set " + id + prop, "link " + id + " " + other));
    }
  }
}
