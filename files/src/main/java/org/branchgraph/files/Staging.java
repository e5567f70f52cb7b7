package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;

/** All the files of an import, read, checked and turned into edits, with nothing written yet. */
final class Staging implements AutoCloseable {
  private static final HashFunction HASH = Hashing.farmHashFingerprint64();
  private static final int CONTENT_BYTES_MAX = 16 << 20;
  private static final int EDIT_BYTES_MAX = 64 << 20;

  final Outline outline = new Outline();

  /** One for each file, because a later file may add to the entities of an earlier one. */
  final List<Spool> entities = new ArrayList<>();

  final Spool links = new Spool();

  private final ImportOptions options;
  private final List<Path> files = new ArrayList<>();
  private final BitSet declared = new BitSet();

  // By entity number: the file and line of its latest row, or else of the first link that names
  // it, and a hash of that row.
  private final IntArrayList fileOf = IntArrayList.of(-1);
  private final LongArrayList lineOf = LongArrayList.of(0);
  private final LongArrayList rowHashOf = LongArrayList.of(0);

  /** By a hash of a link's ends, type and props: how often it came without a key. */
  private final Long2IntOpenHashMap repeats = new Long2IntOpenHashMap();

  /** By a hash of a link's ends, type and key: a hash of its props. */
  private final Long2IntOpenHashMap keyed = new Long2IntOpenHashMap();

  Staging(ImportOptions options) throws IOException {
    this.options = options;
  }

  void read(Progress progress) throws IOException {
    for (Path path : options.entities) {
      var spool = new Spool();
      entities.add(spool);
      read(path, Kind.ENTITIES, row -> addEntity(row, spool), progress);
    }
    for (Path path : options.links) {
      boolean alsoEntities =
          options.entities.stream().map(Staging::whole).anyMatch(whole(path)::equals);
      read(path, Kind.LINKS, row -> addLink(row, alsoEntities), progress);
    }
  }

  int entityCount() {
    return declared.cardinality();
  }

  /** The numbers of the entities that links name and no file describes. */
  IntList undeclared() {
    return IntArrayList.toList(IntStream.range(1, outline.size()).filter(i -> !declared.get(i)));
  }

  /** An error at the first link that names an undeclared entity. */
  BadFileException errorAt(int entity, String cause) {
    return new BadFileException(files.get(fileOf.getInt(entity)), lineOf.getLong(entity), cause);
  }

  @Override
  public void close() throws IOException {
    links.close();
    for (Spool spool : entities) {
      spool.close();
    }
  }

  private void read(Path path, Kind kind, Consumer<Row> add, Progress progress) throws IOException {
    files.add(path);
    progress.begin("rows read from " + path, 0);
    new InputFile(path, kind, options).read(add.andThen(row -> progress.add(1)), progress::note);
  }

  private void addEntity(Row row, Spool spool) {
    if (row.id == null) {
      throw new BadValue("the id is empty; fill it in, or remove the row");
    }
    if (row.content.size() > CONTENT_BYTES_MAX) {
      throw new BadValue("the content of %s is over the limit of 16 MiB", quote(row.id));
    }
    var entity = Entity.newBuilder().setId(row.id).addAllProps(row.props).setContent(row.content);
    entity.setType(Objects.requireNonNullElse(row.type, options.type));
    Edit edit = checkedSize(Edit.newBuilder().setPut(entity));
    long hash = HASH.hashBytes(edit.toByteArray()).asLong();
    int number = mention(row.id, row);
    if (declared.get(number) && fileOf.getInt(number) == files.size() - 1) {
      if (rowHashOf.getLong(number) != hash) {
        throw new BadValue(
            "the id %s has other values at line %d; keep one of the rows",
            quote(row.id), lineOf.getLong(number));
      }
      return;
    }
    declared.set(number);
    fileOf.set(number, files.size() - 1);
    lineOf.set(number, row.line);
    rowHashOf.set(number, hash);
    spool.add(edit);
  }

  /**
   * @param alsoEntities whether the row describes an entity too. Its props then stay out of the
   *     key, so that importing a corrected table updates its links rather than doubling them.
   */
  private void addLink(Row row, boolean alsoEntities) {
    // An outlet links to nothing, but is an entity all the same.
    int source = row.source == null ? -1 : mention(row.source, row);
    int target = row.target == null ? -1 : mention(row.target, row);
    if (row.source == null || row.target == null) {
      return;
    }
    String type = Objects.requireNonNullElse(row.type, options.linkType);
    long ends = HashCommon.murmurHash3((long) source << 32 | target) + hash(type);
    long props = hash(row.props);
    String key = row.key == null ? newKey(ends, alsoEntities ? 0 : props) : row.key;
    if (row.key != null && !isFirstWithKey(ends, key, props)) {
      return;
    }
    var link = Link.newBuilder().setSource(row.source).setType(type).setTarget(row.target);
    links.add(checkedSize(Edit.newBuilder().setLink(link.setKey(key).addAllProps(row.props))));
    outline.addLink(source, target);
  }

  /**
   * A key that depends only on what the link says, and on how often the same was said before. So
   * parallel links stay apart, whichever files and imports they come in, and a repeated import
   * finds its own links again, whatever the order of the rows.
   */
  private String newKey(long ends, long props) {
    int earlier = repeats.addTo(HashCommon.murmurHash3(ends) + props, 1);
    return Long.toHexString(props) + (earlier == 0 ? "" : "-" + earlier);
  }

  private boolean isFirstWithKey(long ends, String key, long props) {
    int fingerprint = (int) props | 1;
    int earlier = keyed.put(HashCommon.murmurHash3(ends) + hash(key), fingerprint);
    if (earlier != 0 && earlier != fingerprint) {
      throw new BadValue(
          "an earlier row has the same link with the key %s and other props; change a key",
          quote(key));
    }
    return earlier == 0;
  }

  private int mention(String id, Row row) {
    int number = outline.number(id);
    if (number == fileOf.size()) {
      fileOf.add(files.size() - 1);
      lineOf.add(row.line);
      rowHashOf.add(0);
    }
    return number;
  }

  private static Path whole(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private static Edit checkedSize(Edit.Builder builder) {
    Edit edit = builder.build();
    if (edit.getSerializedSize() > EDIT_BYTES_MAX) {
      throw new BadValue("the row is over the limit of 64 MiB; split it");
    }
    return edit;
  }

  /** A sum, so that the order of the columns does not matter. */
  private static long hash(List<Prop> props) {
    long sum = 0;
    for (Prop prop : props) {
      sum += HASH.hashBytes(prop.toByteArray()).asLong();
    }
    return sum;
  }

  private static long hash(String text) {
    return HASH.hashUnencodedChars(text).asLong();
  }
}
