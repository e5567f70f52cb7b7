package org.branchgraph.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.branchgraph.api.Entities;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Found;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkPage;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.junit.jupiter.api.Test;

class MessagesTest {
  /** UTF-8 and UTF-16 disagree on the order of the last three. */
  private static final List<String> LETTERS = List.of("a", "b", "é", "\uE000", "\uFFFD", "😀");

  private final Random random = new Random(1);

  @Test
  void bytesParseAsTheMessagesThatProtobufWouldBuild() throws InvalidProtocolBufferException {
    for (int round = 0; round < 3_000; round++) {
      String id = "e" + text();
      var records = new TreeMap<ByteString, Version>(Spans.ORDER);
      Entity entity = addEntity(id, records);
      List<Link> outgoing = addLinks(id, true, records);
      List<Link> incoming = addLinks(id, false, records);
      ByteString resume = random.nextBoolean() ? ByteString.EMPTY : Keys.pardon(id);
      Page page = Pages.of(records.values(), resume);

      Found found = Found.newBuilder().setEntity(entity).setLinks(pageOf(outgoing, resume)).build();
      assertThat(
              Entities.parseFrom(Messages.entities(List.of(Pages.EMPTY, page), true, true, resume)))
          .isEqualTo(
              Entities.newBuilder()
                  .addFound(Found.getDefaultInstance())
                  .addFound(found)
                  .setCursor(resume)
                  .build());
      assertThat(LinkPage.parseFrom(Messages.links(page, Part.IN)))
          .isEqualTo(pageOf(incoming, resume));
    }
  }

  private Entity addEntity(String id, TreeMap<ByteString, Version> records) {
    String type = text();
    List<Prop> props = props();
    ByteString content = ByteString.copyFromUtf8(text());
    records.put(Keys.header(id), Records.header(id, type, props));
    for (Prop change : props()) {
      ByteString key = Keys.prop(id, change.getName());
      records.put(key, Records.of(key, change.getValue()));
      props.add(change);
    }
    if (!content.isEmpty()) {
      records.put(Keys.content(id), Records.content(id, content));
    }
    return Entity.newBuilder()
        .setId(id)
        .setType(type)
        .addAllProps(Records.tidy(props))
        .setContent(content)
        .build();
  }

  @Test
  void aLinksOriginsAreInItsMessageButNoColumnOfAFrame() throws InvalidProtocolBufferException {
    Link.Builder link = Link.newBuilder().setSource("a").setType("flows").setTarget("b");
    link.addPropsBuilder().setName("km").getValueBuilder().setInteger(2);
    link.addOriginsBuilder().setTable("pipes").setRow("7");
    Page page =
        Pages.of(
            List.of(Records.of(Keys.out(link.build()), Records.linkValue(link.build()))),
            ByteString.EMPTY);
    var frame = new FrameWriter(_ -> true);
    frame.addLink(PageCursor.of(page));

    assertThat(LinkPage.parseFrom(Messages.links(page, Part.OUT)).getLinksList())
        .containsExactly(link.build());
    assertThat(frame.build().getColumnsList())
        .extracting(column -> column.getName())
        .containsExactly("km");
  }

  private List<Link> addLinks(String id, boolean outgoing, TreeMap<ByteString, Version> records) {
    var links = new TreeMap<ByteString, Link>(Spans.ORDER);
    for (int i = random.nextInt(4); i > 0; i--) {
      String far = "f" + text();
      Link link =
          Link.newBuilder()
              .setSource(outgoing ? id : far)
              .setType(text())
              .setTarget(outgoing ? far : id)
              .setKey(text())
              .addAllProps(Records.tidy(props()))
              .build();
      ByteString key = outgoing ? Keys.out(link) : Keys.in(link);
      links.put(key, link);
      records.put(key, Records.of(key, Records.linkValue(link)));
    }
    return List.copyOf(links.values());
  }

  private static LinkPage pageOf(List<Link> links, ByteString cursor) {
    return LinkPage.newBuilder().addAllLinks(links).setCursor(cursor).build();
  }

  private List<Prop> props() {
    List<Prop> props = new ArrayList<>();
    for (int i = random.nextInt(8); i > 0; i--) {
      Value.Builder value = Value.newBuilder();
      switch (random.nextInt(4)) {
        case 0 -> value.setInteger(random.nextInt(2));
        case 1 -> value.setText(text().repeat(random.nextInt(60)));
        case 2 -> value.setFlag(false);
        default -> {}
      }
      props.add(Prop.newBuilder().setName("p" + text()).setValue(value).build());
    }
    return props;
  }

  private String text() {
    StringBuilder text = new StringBuilder();
    for (int i = random.nextInt(20) == 0 ? 120 : random.nextInt(3); i > 0; i--) {
      text.append(LETTERS.get(random.nextInt(LETTERS.size())));
    }
    return text.toString();
  }
}
