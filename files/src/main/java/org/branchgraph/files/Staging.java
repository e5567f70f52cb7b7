package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.Encoded.EntityRow;
import org.branchgraph.files.Encoded.LinkRow;
import org.branchgraph.files.Encoded.LooseEnd;

/** All the files of an import, read, checked and turned into edits, with nothing written yet. */
final class Staging implements AutoCloseable {
  private static final int FILES_AT_ONCE = 3;

  final Outline outline = new Outline();

  /** One for each file, because a later file may add to the entities of an earlier one. */
  final List<Spool> entities = new ArrayList<>();

  final Spool links = new Spool();

  private final ImportOptions options;
  private final List<Path> files = new ArrayList<>();
  private final BitSet declared = new BitSet();

  /** For each file of entities, its edits to root and to the entities of earlier files. */
  final List<BitSet> additions = new ArrayList<>();

  // By entity number: the file and line of its latest row, or else of the first link that names
  // it, and a hash of that row.
  private final IntArrayList fileOf = IntArrayList.of(-1);
  private final LongArrayList lineOf = LongArrayList.of(0);
  private final LongArrayList rowHashOf = LongArrayList.of(0);

  /** By a hash of a link's name: how often it came without a key. */
  private final Long2IntOpenHashMap repeats = new Long2IntOpenHashMap();

  /** By a hash of a link's name: a hash of its props. */
  private final Long2IntOpenHashMap keyed = new Long2IntOpenHashMap();

  Staging(ImportOptions options) throws IOException {
    this.options = options;
  }

  void read(Progress progress) throws IOException {
    ExecutorService readers =
        Executors.newFixedThreadPool(FILES_AT_ONCE, Thread.ofPlatform().daemon().factory());
    try {
      List<ReadAhead> inputs = new ArrayList<>();
      for (Path path : options.entities) {
        var file = new InputFile(path, Kind.ENTITIES, options);
        inputs.add(new ReadAhead(file, row -> Encoded.entity(row, options), readers));
      }
      for (Path path : options.links) {
        boolean alsoEntities =
            options.entities.stream().map(Staging::whole).anyMatch(whole(path)::equals);
        var file = new InputFile(path, Kind.LINKS, options);
        inputs.add(new ReadAhead(file, row -> Encoded.link(row, options, alsoEntities), readers));
      }
      for (Path path : Iterables.concat(options.entities, options.links)) {
        if (files.size() < options.entities.size()) {
          entities.add(new Spool());
          additions.add(new BitSet());
        }
        files.add(path);
        inputs.get(files.size() - 1).forEach(this::add, progress);
      }
    } finally {
      readers.shutdownNow();
    }
    spools().forEach(Spool::seal);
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

  List<Spool> spools() {
    return Stream.concat(entities.stream(), Stream.of(links)).toList();
  }

  @Override
  public void close() throws IOException {
    for (Spool spool : spools()) {
      spool.close();
    }
  }

  private void add(Encoded row) {
    switch (row) {
      case EntityRow entity -> addEntity(entity);
      case LinkRow link -> addLink(link);
      case LooseEnd(long line, Id id) -> {
        if (id != null) {
          mention(id, line);
        }
      }
    }
  }

  private void addEntity(EntityRow row) {
    int number = mention(row.id(), row.line());
    if (declared.get(number) && fileOf.getInt(number) == files.size() - 1) {
      if (rowHashOf.getLong(number) != row.hash()) {
        throw new BadValue(
            "the id %s has other values at line %d; keep one of the rows",
            quote(row.id().text()), lineOf.getLong(number));
      }
      return;
    }
    additions.getLast().set(entities.getLast().size(), number == 0 || declared.get(number));
    declared.set(number);
    fileOf.set(number, files.size() - 1);
    lineOf.set(number, row.line());
    rowHashOf.set(number, row.hash());
    entities.getLast().add(row.bytes(), row.id().place());
  }

  private void addLink(LinkRow row) {
    int source = mention(row.source(), row.line());
    int target = mention(row.target(), row.line());
    if (!row.keyed() || isFirstWithKey(row)) {
      byte[] link = row.keyed() ? row.bytes() : row.repeated(repeats.addTo(row.name(), 1));
      links.add(link, Id.placeOfLink(row.source(), row.target()));
      outline.addLink(source, target);
    }
  }

  private boolean isFirstWithKey(LinkRow row) {
    int fingerprint = (int) row.props() | 1;
    int earlier = keyed.put(row.name(), fingerprint);
    if (earlier != 0 && earlier != fingerprint) {
      throw new BadValue(
          "an earlier row has the same link with the key %s and other props; change a key",
          quote(row.link().getKey()));
    }
    return earlier == 0;
  }

  private int mention(Id id, long line) {
    int number = outline.number(id);
    if (number == fileOf.size()) {
      fileOf.add(files.size() - 1);
      lineOf.add(line);
      rowHashOf.add(0);
    }
    return number;
  }

  private static Path whole(Path path) {
    return path.toAbsolutePath().normalize();
  }
}
