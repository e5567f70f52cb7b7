package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkListTest {
  /** UTF-16 and UTF-8 disagree on their lengths, and on the order of the last two. */
  private static final List<String> TEXTS = List.of("", "z", "é", "ab", "\uffffa", "\ud83c\udf0a");

  private static final Comparator<String> AS_STORED =
      Comparator.comparing(
          text -> text.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(utf8 -> utf8.length)
              .thenComparing(Arrays::compareUnsigned));

  private final Random random = new Random(1);
  private final TreeSet<Link> model =
      new TreeSet<>(
          Comparator.comparing(Link::type, AS_STORED)
              .thenComparing(Link::target, AS_STORED)
              .thenComparing(Link::key, AS_STORED));

  @Test
  void followsChangesAndLeavesEarlierListsAsTheyWere() {
    LinkList list = LinkList.of(List.of());
    for (int step = 0; step < 600; step++) {
      List<Link> before = List.copyOf(model);
      List<Link> removed = step % 200 == 199 ? before : some(4);
      removed.forEach(model::remove);
      List<Link> set = step % 200 == 199 ? List.of() : some(12);
      for (Link link : set) {
        model.remove(link);
        model.add(link);
      }

      LinkList edited = list.with(new Answer.Changes(set, removed));

      List<Link> expected = new ArrayList<>(model);
      assertThat(new ArrayList<>(list)).isEqualTo(before);
      assertThat(new ArrayList<>(edited)).isEqualTo(expected);
      assertThat(IntStream.range(0, edited.size()).mapToObj(edited::get).toList())
          .isEqualTo(expected);
      assertThat(edited.bytes()).isEqualTo(LinkList.of(expected).bytes());
      list = step % 50 == 0 ? LinkList.of(expected) : edited;
    }
  }

  private List<Link> some(int most) {
    List<Link> links = new ArrayList<>();
    for (int i = random.nextInt(most); i > 0; i--) {
      Map<String, Object> props = Map.of("note", List.of(text()));
      links.add(new Link("hub", text(), text() + random.nextInt(40), text(), props));
    }
    return links;
  }

  private String text() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }
}
