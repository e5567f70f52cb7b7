package org.branchgraph.core.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.junit.jupiter.api.Test;

class EntityPartTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyRecordsComeBackByteForByte() {
    List<Page> entities =
        sorted(Stream.generate(this::anyText).distinct().limit(3000).map(this::anyEntity));
    List<List<Page>> chunks =
        List.of(
            List.of(),
            entities.subList(0, 1001),
            List.of(),
            List.of(),
            entities.subList(1001, 3000),
            List.of());
    EntityPart part = new EntityPart(new ImageMemory(1 << 30, 0, bytes -> {}));
    for (int i = 0; i < chunks.size(); i++) {
      part.put(PutChunk.newBuilder().setFrom(i).setTo(i + 1).setChunk(pack(chunks.get(i))).build());
    }
    part.seal(SealPart.newBuilder().setTo(chunks.size()).build());

    EntityPart.Cursor cursor = part.cursor();
    for (Page entity : entities) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.records()).isEqualTo(entity);
    }
    assertThat(cursor.next()).isFalse();
    for (int number : random.ints(3000, 0, part.size()).toArray()) {
      cursor.moveTo(number);
      assertThat(cursor.records()).isEqualTo(entities.get(number));
    }
  }

  @Test
  void anOmittedEntityStaysUnknownIfItsMarkCameBeforeTheSeal() {
    Span large = Spans.entity("large", Part.HEADER, Part.OUT);
    RowWriter writer = new RowWriter();
    writer.omit(large.hash());
    EntityPart part = new EntityPart(new ImageMemory(1 << 20, 0, bytes -> {}));
    part.put(PutChunk.newBuilder().setTo(Spans.HASHES).setChunk(writer.chunk(0)).build());
    part.mark(MarkChanged.newBuilder().setWindow(1).addHashes((int) large.hash()).build());
    part.seal(SealPart.newBuilder().setTo(Spans.HASHES).build());

    assertThat(part.point(large, 0, 1000)).isNull();
  }

  @Test
  void chunksOfARepeatedScanCountOnceAndAGapIsRefused() {
    EntityPart part = new EntityPart(new ImageMemory(1 << 20, 0, bytes -> {}));
    List<Page> entities = sorted(Stream.of("a", "b", "c").map(this::anyEntity));
    BiConsumer<Integer, Integer> put =
        (from, to) ->
            part.put(
                PutChunk.newBuilder()
                    .setFrom(from)
                    .setTo(to)
                    .setChunk(pack(entities.subList(from, to)))
                    .build());
    SealPart whole = SealPart.newBuilder().setTo(3).build();
    put.accept(0, 2);
    put.accept(1, 3);
    assertThatThrownBy(() -> part.seal(whole)).hasMessageContaining("lacks a chunk");
    assertThatThrownBy(() -> part.requireServes(0)).hasMessageContaining("not whole");

    put.accept(0, 1);
    part.seal(whole);
    assertThat(part.size()).isEqualTo(3);
  }

  @Test
  void entitiesThatShareAHashAreToldApart() {
    List<String> ids = IntStream.range(0, 400_000).mapToObj(i -> "reach/" + i).toList();
    assertThat(ids.stream().map(id -> Keys.hash(Keys.header(id))).distinct().count())
        .isLessThan(ids.size());
    ByteString chunk =
        pack(
            sorted(
                ids.stream()
                    .map(
                        id ->
                            Pages.of(
                                List.of(
                                    Records.header(id, id.substring(id.length() - 1), List.of())),
                                ByteString.EMPTY))));
    RowReader rows = new RowReader(new RowChunk(chunk.asReadOnlyByteBuffer()));
    for (String id : ids) {
      ByteString key = Keys.header(id);
      ByteString impostor =
          key.substring(0, Keys.HASH_BYTES)
              .concat(Keys.header(id.substring(1)).substring(Keys.HASH_BYTES));
      assertThat(rows.find(impostor)).isFalse();
      assertThat(rows.find(key)).isTrue();
    }
  }

  @Test
  void namesAndFramingAreStoredOnce() {
    List<Prop> props =
        List.of(Prop.newBuilder().setName("mean_flow").setValue(Values.real(1)).build());
    Stream<Page> reaches =
        IntStream.range(0, 1000)
            .mapToObj(
                i ->
                    Pages.of(
                        List.of(Records.header("reach/" + i, "Reach", props)), ByteString.EMPTY));
    assertThat(pack(sorted(reaches)).size()).isLessThan(14_000);
  }

  private static ByteString pack(List<Page> entities) {
    RowWriter writer = new RowWriter();
    entities.forEach(writer::add);
    return writer.chunk(0);
  }

  private static List<Page> sorted(Stream<Page> entities) {
    return entities.sorted(Comparator.comparingLong(page -> PageCursor.of(page).hash())).toList();
  }

  private Page anyEntity(String id) {
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Spans.ORDER);
    records.put(Keys.header(id), Records.headerValue(anyText(), anyProps()));
    for (int i = random.nextInt(4); i > 0; i--) {
      records.put(Keys.prop(id, anyText()), anyValue().toByteString());
      records.put(
          Keys.of(id, Part.OUT, anyText(), anyText(), anyText()), Records.linkValue(anyProps()));
      records.put(Keys.content(id), Records.contentRef(anyBytes(300)).toByteString());
    }
    PageWriter page = new PageWriter();
    records.forEach(
        (key, value) -> {
          ByteString garbled =
              random.nextInt(5) == 0
                  ? value.substring(random.nextInt(value.size() + 1)).concat(anyBytes(12))
                  : value;
          long stamp = random.nextBoolean() ? 7 : random.nextLong(Long.MAX_VALUE);
          page.add(key, Version.newBuilder().setValue(garbled).setStamp(stamp).build());
        });
    return page.build();
  }

  private List<Prop> anyProps() {
    return Stream.generate(() -> Prop.newBuilder().setName(anyText()).setValue(anyValue()).build())
        .limit(random.nextInt(4))
        .toList();
  }

  private Value anyValue() {
    Value.Builder value = Value.newBuilder();
    return switch (random.nextInt(7)) {
      case 0 -> value.setFlag(random.nextBoolean()).build();
      case 1 -> value.setInteger(random.nextLong() >> random.nextInt(Long.SIZE)).build();
      case 2 -> value.setReal(random.nextGaussian()).build();
      case 3 -> value.setText(anyText()).build();
      case 4 -> value.setData(anyBytes(300)).build();
      case 5 -> value.setList(ValueList.newBuilder().addValues(Values.real(1))).build();
      default -> value.build();
    };
  }

  private String anyText() {
    List<String> stems = List.of("", "r", "gauge/00", "å/", "x".repeat(200), "9".repeat(490));
    long number = random.nextLong(Long.MAX_VALUE) >> random.nextInt(Long.SIZE);
    return stems.get(random.nextInt(stems.size())) + (random.nextInt(5) == 0 ? "" : number);
  }

  private ByteString anyBytes(int most) {
    byte[] bytes = new byte[random.nextInt(most)];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
