package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.Encoded.EntityRow;
import org.branchgraph.files.Encoded.LinkRow;
import org.branchgraph.files.Encoded.LooseEnd;
import org.jspecify.annotations.Nullable;

/** All the files of an import, read, checked and turned into edits, with nothing written yet. */
final class Staging implements AutoCloseable {
  private static final int FILES_AT_ONCE = 3;

  final Outline outline = new Outline();

  /** One for each file, because a later file may add to the entities of an earlier one. */
  final List<Spool> entities = new ArrayList<>();

  final Spool links = new Spool();

  /** The types of the files' links. */
  final Set<String> linkTypes = new HashSet<>();

  final Set<String> entityTypes = new HashSet<>();
  final Findings findings = new Findings();

  /** Whether any row gave its link's key. */
  private boolean hasKeys;

  private final ImportOptions options;
  private final BitSet sources = new BitSet();
  private final OwnLinks ownLinks = new OwnLinks();
  private final List<InputFile> files = new ArrayList<>();
  private final BitSet declared = new BitSet();

  /** For each file of entities, its edits to root and to the entities of earlier files. */
  final List<BitSet> additions = new ArrayList<>();

  // By entity number: the file and line of its latest row, or else of the first link that names
  // it, and that row's hash and number in its spool.
  private final IntArrayList fileOf = IntArrayList.of(-1);
  private final LongArrayList lineOf = LongArrayList.of(0);
  private final IntArrayList editOf = IntArrayList.of(0);
  private final LongArrayList rowHashOf = LongArrayList.of(0);

  // By link number: the file and line of its row.
  private final IntArrayList fileOfLink = new IntArrayList();
  private final IntArrayList lineOfLink = new IntArrayList();

  /** The file whose rows are being added. */
  private int current;

  /** The first link to which a plain column gave its type, or -1. */
  private int overruled = -1;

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
      List<CompletableFuture<Table>> entityTables =
          open(options.entities, options.links, Kind.ENTITIES, readers);
      List<CompletableFuture<Table>> linkTables =
          open(options.links, options.entities, Kind.LINKS, readers);
      List<ReadAhead> inputs = new ArrayList<>();
      readAhead(entityTables, inputs, readers);
      readAhead(linkTables, inputs, readers);
      for (current = 0; current < files.size(); current++) {
        InputFile file = files.get(current);
        if (file.kind() == Kind.ENTITIES) {
          entities.add(new Spool());
          additions.add(new BitSet());
        } else if (file.isEntitiesAndLinks() && options.linkTypeColumn == null) {
          linkTypes.add(options.defaultLinkType());
        }
        inputs.get(current).forEach(this::add, progress);
      }
    } finally {
      readers.shutdownNow();
    }
    checkOptions(progress);
    spools().forEach(Spool::seal);
    if (ownLinks.anySplits()) {
      var lists = new Spool();
      entities.add(lists);
      ownLinks.addLists(entities, lists);
      lists.seal();
      additions.add(new BitSet());
      additions.getLast().set(0, lists.size());
    }
  }

  /** Begins to look over the files of one kind. */
  private List<CompletableFuture<Table>> open(
      List<Path> paths, List<Path> others, Kind kind, Executor readers) throws IOException {
    Set<Path> both = new HashSet<>();
    for (Path other : others) {
      for (Path part : parts(other)) {
        both.add(whole(part));
      }
    }
    var nulls = new Nulls(options.nulls);
    List<CompletableFuture<Table>> tables = new ArrayList<>();
    for (Path path : paths) {
      for (Path part : parts(path)) {
        boolean isPart = !part.equals(path) || Partition.isNamedAsPart(part);
        var file =
            new InputFile(part, kind, both.contains(whole(part)), isPart, options, nulls, findings);
        files.add(file);
        tables.add(CompletableFuture.supplyAsync(file::open, readers));
      }
    }
    return tables;
  }

  /** No row is read before all the files of its kind are surveyed, as those settle its types. */
  private void readAhead(
      List<CompletableFuture<Table>> tables, List<ReadAhead> inputs, Executor readers) {
    Supplier<Surveys> surveys =
        Suppliers.memoize(
            () ->
                new Surveys(
                    tables.stream().flatMap(table -> table.join().surveys().stream()).toList()));
    for (CompletableFuture<Table> table : tables) {
      InputFile file = files.get(inputs.size());
      Function<Row, Encoded> encoding =
          file.kind() == Kind.ENTITIES
              ? row -> Encoded.entity(row, options)
              : row -> Encoded.link(row, options, file.isEntitiesAndLinks());
      inputs.add(
          new ReadAhead(
              file,
              (rows, notes) -> file.read(table.join(), surveys.get(), rows, notes),
              encoding,
              readers));
    }
  }

  /** Refuses options that came to nothing. */
  private void checkOptions(Progress progress) {
    if (!options.type.isEmpty() && !entityTypes.isEmpty() && !entityTypes.contains(options.type)) {
      progress.note(
          "every row has a type of its own, so none gets --type; --rename type=NAME makes that column a prop");
    }
    for (String name : options.optionalColumns()) {
      if (!findings.columns().contains(name)) {
        throw new BadFileException(
            lastFile(), "no file has the column %s that an option names".formatted(quote(name)));
      }
    }
    if (options.linkType != null
        && options.linkTypeColumn == null
        && overruled >= 0
        && !linkTypes.contains(options.linkType)) {
      throw errorAtLink(
          overruled,
          ("the column 'type' gives every link another type than --link-type %s; pass"
                  + " --link-type-column type to follow the column, or --rename type=NAME to make it a prop")
              .formatted(quote(options.linkType)));
    }
  }

  Path lastFile() {
    return files.getLast().path();
  }

  boolean isDeclared(int entity) {
    return declared.get(entity);
  }

  boolean isSource(int entity) {
    return sources.get(entity);
  }

  /** The column that names the other end of the link in the entity's row, if that is one too. */
  @Nullable Column farEnd(int entity) {
    return ownLinks.farEnd(entity);
  }

  /** What that column holds. */
  List<Object> farValue(int entity) {
    return ownLinks.values(entity, entities);
  }

  /** Which edit of which file holds an entity's row. */
  record Place(int file, int edit) {}

  /** Where the entity's row is, or null unless it has just one. */
  @Nullable Place onlyRow(int entity) {
    var place = new Place(fileOf.getInt(entity), editOf.getInt(entity));
    return declared.get(entity) && !additions.get(place.file()).get(place.edit()) ? place : null;
  }

  /** Whether a link on the branch may have come from files like these. */
  boolean couldHaveLoaded(Link link) {
    return linkTypes.contains(link.type())
        && !LinkKeys.attaches(link)
        && (hasKeys || LinkKeys.renewed(link) != null);
  }

  /** One of the files' links, by its number. */
  Link link(int number) {
    return Link.of(links.parse(number, org.branchgraph.api.Link.parser()));
  }

  BadFileException errorAtLink(int link, String cause) {
    return files
        .get(fileOfLink.getInt(link))
        .error(Integer.toUnsignedLong(lineOfLink.getInt(link)), cause);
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
    return files.get(fileOf.getInt(entity)).error(lineOf.getLong(entity), cause);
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
      case LooseEnd(long line, Id id, boolean isSource) -> {
        if (id != null) {
          int number = mention(id, line);
          sources.set(number, isSource || sources.get(number));
        }
      }
    }
  }

  private void addEntity(EntityRow row) {
    int number = mention(row.id(), row.line());
    if (declared.get(number) && fileOf.getInt(number) == current) {
      if (rowHashOf.getLong(number) != row.hash()) {
        throw new BadValue(
            "the id %s has other values at line %d; %s",
            quote(row.id().text()),
            lineOf.getLong(number),
            row.farEnd() == null
                ? "keep one of the rows, or pass --ignore-column for the columns that differ"
                : "pass --link-column for the columns that describe its links");
      }
      ownLinks.addRepeat(number, row);
      return;
    }
    additions.getLast().set(entities.getLast().size(), number == 0 || declared.get(number));
    declared.set(number);
    if (number > 0) {
      entityTypes.add(row.type());
    }
    fileOf.set(number, current);
    lineOf.set(number, row.line());
    rowHashOf.set(number, row.hash());
    editOf.set(number, entities.getLast().size());
    ownLinks.add(number, row, current, entities.getLast().size());
    entities.getLast().add(row.bytes(), row.id().place());
  }

  private void addLink(LinkRow row) {
    int source = mention(row.source(), row.line());
    int target = mention(row.target(), row.line());
    if (!row.keyed() || isFirstWithKey(row)) {
      byte[] link = row.keyed() ? row.bytes() : row.repeated(repeats.addTo(row.name(), 1));
      overruled = overruled < 0 && row.typeIsPlain() ? links.size() : overruled;
      hasKeys |= row.keyed();
      linkTypes.add(row.link().getType());
      sources.set(source);
      fileOfLink.add(current);
      lineOfLink.add((int) row.line());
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
      fileOf.add(current);
      lineOf.add(line);
      rowHashOf.add(0);
      editOf.add(0);
    }
    return number;
  }

  private static List<Path> parts(Path path) throws IOException {
    return Files.isDirectory(path) ? Partition.parts(path) : List.of(path);
  }

  private static Path whole(Path path) throws IOException {
    return Files.isRegularFile(path) ? path.toRealPath() : path;
  }
}
