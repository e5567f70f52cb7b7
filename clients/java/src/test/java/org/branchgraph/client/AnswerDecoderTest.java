package org.branchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Found;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Stretch;
import org.junit.jupiter.api.Test;

/** The generated classes write what the decoder reads, and say what it should mean. */
class AnswerDecoderTest {
  private static final ByteString CURSOR = ByteString.copyFromUtf8("next");
  private static final Map<String, Object> PROPS =
      Map.of(
          "n",
          -7L,
          "höhe",
          0.5,
          "on",
          false,
          "x".repeat(100),
          "",
          "raw",
          CURSOR,
          "all",
          List.of(1L, "a"));
  private static final UnknownFieldSet FROM_A_NEWER_NODE =
      UnknownFieldSet.newBuilder()
          .addField(99, UnknownFieldSet.Field.newBuilder().addLengthDelimited(CURSOR).build())
          .build();

  private final AnswerDecoder decoder = new AnswerDecoder();

  @Test
  void readsEntitiesAndLinksAsTheGeneratedClassesDo() {
    var entity = Edits.entity("é", "Reach", PROPS, ByteString.copyFrom(new byte[300_000]));
    entity.setUnknownFields(FROM_A_NEWER_NODE);
    var page = LinkPage.newBuilder().setCursor(CURSOR).setUnknownFields(FROM_A_NEWER_NODE);
    List<String> sources = List.of("a", "a", "b", "Ã©", "é", "é", "");
    // More types than the decoder remembers.
    IntStream.range(0, 2_000)
        .mapToObj(
            i ->
                Edits.link(
                    sources.get(i % sources.size()),
                    "type" + i % 700,
                    "to" + i,
                    i % 2 == 0 ? "" : "k"))
        .forEach(page::addLinks);
    page.getLinksBuilder(1).addAllProps(Values.encode(PROPS)).setUnknownFields(FROM_A_NEWER_NODE);
    var links = new Answer.Links(page.getLinksList().stream().map(Link::of).toList(), CURSOR);
    var entities =
        Entities.newBuilder()
            .addFound(Found.newBuilder().setEntity(entity).setLinks(page))
            .addFound(Found.newBuilder().setUnknownFields(FROM_A_NEWER_NODE))
            .setCursor(CURSOR);

    Answers answers =
        decode(
            Replies.newBuilder()
                .addReplies(Reply.newBuilder().setEntities(entities))
                .addReplies(Reply.newBuilder().setLinks(page)));

    assertThat(answers.all.get(0).found)
        .containsExactly(
            new Answer.Found(Entity.of(entity.build()), links, null),
            new Answer.Found(null, Answer.Links.NONE, null));
    assertThat(answers.all.get(0).scanCursor).isEqualTo(CURSOR);
    assertThat(answers.all.get(1).links).isEqualTo(links);
  }

  @Test
  void readsEveryOtherField() {
    var stretch = Stretch.newBuilder().setFrom(5).setNode("there").build();
    var problem = Problem.newBuilder().setMessage("no").build();
    var ids = IdPage.newBuilder().addIds("a").setCursor(3).build();
    var first = Reply.newBuilder().setId(1L << 40).setSnapshot(9).setBetterNode("here");
    first.addStretches(stretch).addStretches(stretch).setUnknownFields(FROM_A_NEWER_NODE);

    Answers answers =
        decode(
            Replies.newBuilder()
                .addReplies(first.setCommitted(Committed.newBuilder().setStamp(11)))
                .addReplies(Reply.newBuilder().setProblem(problem))
                .addReplies(Reply.newBuilder().setIds(ids))
                .setNow(12)
                .setDraining(true)
                .setCutOff(true));

    assertThat(answers)
        .extracting(a -> a.now, a -> a.draining, a -> a.cutOff)
        .containsExactly(12L, true, true);
    assertThat(answers.all.get(0))
        .extracting(a -> a.id, a -> a.snapshot, a -> a.betterNode, a -> a.stretches, Answer::stamp)
        .containsExactly(1L << 40, 9L, "here", List.of(stretch, stretch), 11L);
    assertThat(answers.all.get(1).problem).isEqualTo(problem);
    assertThat(answers.all.get(2).ids).isEqualTo(ids);
    assertThat(decode(Replies.newBuilder()).all).isEmpty();
  }

  @Test
  void refusesAMessageThatIsCutShort() {
    var page = LinkPage.newBuilder().addLinks(Edits.link("a", "t", "b", "k"));
    ByteString whole =
        Replies.newBuilder().addReplies(Reply.newBuilder().setLinks(page)).build().toByteString();
    for (int size = 1; size < whole.size(); size++) {
      ByteString part = whole.substring(0, size);
      assertThatThrownBy(() -> decoder.parse(part.toByteArray(), 0, part.size()))
          .isInstanceOf(IOException.class);
    }
  }

  private Answers decode(Replies.Builder replies) {
    byte[] frame =
        ByteString.copyFromUtf8("pad").concat(replies.build().toByteString()).toByteArray();
    return assertDoesNotThrow(() -> decoder.parse(frame, 3, frame.length - 3));
  }
}
