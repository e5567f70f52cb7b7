package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.base.Throwables;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/** All the rows of an import, read, checked and sorted on disk, with nothing written yet. */
final class Staging {
  private static final int CHUNK_ROWS = 1024;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_AT_ONCE = 8;

  final ImportOptions options;
  final List<Sheet> sheets = new ArrayList<>();

  /** The entities' rows, and each end of each link. */
  final Sorter byId;

  final Sorter byEnds;
  final Set<String> entityTypes = ConcurrentHashMap.newKeySet();
  final Set<String> linkTypes = ConcurrentHashMap.newKeySet();

  /** Equal for the same links. */
  final LongAdder fingerprint = new LongAdder();

  /** The links have numbers below this, in the order of their rows. */
  long linkNumbers;

  /** The types of the links of the files that have no keys. */
  private final Set<String> keylessTypes = ConcurrentHashMap.newKeySet();

  /** Those of the files that have a column of keys. */
  private final Set<String> keyedTypes = ConcurrentHashMap.newKeySet();

  private final Graph graph;
  private final Progress progress;

  private final Deque<CompletableFuture<Void>> chunks = new ArrayDeque<>();
  private List<Row> rows = new ArrayList<>();
  private long rowBytes;

  Staging(ImportOptions options, Graph graph, Scratch scratch, Progress progress)
      throws IOException {
    this.options = options;
    this.graph = graph;
    this.progress = progress;
    this.byId = new Sorter(scratch);
    this.byEnds = new Sorter(scratch);
    Set<String> unseenColumns = options.optionalColumns();
    for (InputFile file : InputFile.all(options, unseenColumns)) {
      try {
        sheets.add(new Sheet(file, progress));
      } catch (IOException | UncheckedIOException e) {
        Throwable cause = Throwables.getRootCause(e);
        if (cause instanceof IOException && file.isCompressed()) {
          throw new BadFileException(
              file.path(), "it is cut short or damaged (" + cause.getMessage() + ")");
        }
        throw e;
      }
    }
    if (!unseenColumns.isEmpty()) {
      throw error(
          "no file has the column %s that an option names"
              .formatted(quote(unseenColumns.iterator().next())));
    }
    Sheet.pool(sheets);
    noteDefaultLinkType();
    Typing.settle(sheets, graph, progress);
    try {
      for (int file = 0; file < sheets.size(); file++) {
        read(file);
      }
      awaitChunks(0);
    } finally {
      chunks.forEach(chunk -> chunk.exceptionally(_ -> null).join());
    }
    checkTypes();
  }

  Sheet sheet(Fact fact) {
    return sheets.get(fact.file());
  }

  BadFileException error(Fact at, String cause) {
    return sheet(at).file.error(at.line(), cause);
  }

  BadFileException error(String cause) {
    return new BadFileException(sheets.getLast().file.path(), cause);
  }

  /** Whether a link on the branch may have come from files like these. */
  boolean isImported(Link link) {
    boolean keyed = linkTypes.contains(link.type()) && !keylessTypes.contains(link.type());
    return !LinkKeys.attaches(link) && (keyed || hasMadeKey(link));
  }

  /** Whether a link that may be imported is so only if its key is the id of a reach. */
  boolean needsReach(Link link) {
    return !keyedTypes.contains(link.type()) && !hasMadeKey(link);
  }

  /** By its type. The first release gave a river's link the type of its reach. */
  boolean mayBeOfRiver(Link link, Sheet sheet, Entity reach) {
    return sheet.mayGiveLinksOf(link.type()) || link.type().equals(reach.type());
  }

  /** Says what becomes of a stored link, unless a row takes it. */
  void pass(Link link, Tag fate) {
    byEnds.add(Fact.of(link, fate, sheets.size() - 1, 0, -1));
  }

  /** An earlier form of the row made it. It goes, unless a row like the other link takes it. */
  void passOwn(Link link, Fact row, Link beside) {
    byEnds.add(Fact.of(link, beside, Tag.OWN, row.file(), row.line(), -1));
  }

  void passStray(Link link, Sheet sheet) {
    if (mayBeStray(link, sheet)) {
      byEnds.add(Fact.of(link, Tag.STRAY, sheets.indexOf(sheet), 0, -1));
    }
  }

  boolean mayBeStray(Link link, Sheet sheet) {
    return sheet.mayGiveLinksOf(link.type()) && linkTypes.contains(link.type()) && isImported(link);
  }

  boolean hasMadeKey(Link link) {
    return LinkKeys.isCounted(link.key()) || hasHashedKey(link);
  }

  boolean hasHashedKey(Link link) {
    return !LinkKeys.isCounted(link.key())
        && LinkKeys.isHashed(
            link, prop -> sheets.stream().anyMatch(sheet -> sheet.mayHaveGivenLinks(prop)));
  }

  /** The id of a reach between junctions, as earlier releases copied it onto the reach's link. */
  @Nullable Object copiedId(Link link, Sheet sheet) {
    return link.props().entrySet().stream()
        .filter(prop -> prop.getKey().equalsIgnoreCase(sheet.idColumn) && hasMadeKey(link))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** The same as a text. */
  @Nullable String copiedReach(Link link, Sheet sheet) {
    Object copy = copiedId(link, sheet);
    return copy instanceof String id ? id : copy == null ? null : IdProps.canonical(copy);
  }

  /** The reach that a river's link belongs to. */
  String reachOf(Fact fact, Link link) {
    return fact.reach().isEmpty() ? sheet(fact).reachOf(link) : fact.reach();
  }

  /** Even a table with no links speaks of them. An empty part leaves that to the other parts. */
  private void noteDefaultLinkType() {
    List<Sheet> all = sheets.stream().filter(sheet -> sheet.file.kind().hasLinks()).toList();
    List<Sheet> headed = all.stream().filter(sheet -> !sheet.linkColumns.isEmpty()).toList();
    if (headed.isEmpty()
        && all.stream().anyMatch(sheet -> !(sheet.table instanceof JsonLinesFile))
        && options.existing == Existing.REPLACE_ALL) {
      throw new BadFileException(
          all.getFirst().file.path(),
          "it is empty, so --replace-all would remove every imported link; give it a header if that is meant");
    }
    for (Sheet sheet : headed.isEmpty() ? all : headed) {
      if (!sheet.namesLinkTypes()) {
        noteLinkType(sheet, options.defaultLinkType());
      }
    }
  }

  private void noteLinkType(Sheet sheet, String type) {
    linkTypes.add(type);
    if (!sheet.givesKeys()) {
      keylessTypes.add(type);
    } else if (!sheet.takesIdsForKeys()) {
      keyedTypes.add(type);
    }
  }

  private void read(int file) throws IOException {
    Sheet sheet = sheets.get(file);
    progress.begin("rows read from " + sheet.file.path(), 0);
    sheet.table.read(
        row -> {
          rows.add(row);
          rowBytes += row.bytes();
          if (rows.size() == CHUNK_ROWS || rowBytes >= CHUNK_BYTES) {
            startChunk(file);
          }
        },
        _ -> {});
    startChunk(file);
  }

  private void startChunk(int file) {
    List<Row> chunk = rows;
    long firstLink = linkNumbers;
    if (sheets.get(file).file.kind().hasLinks()) {
      linkNumbers += chunk.stream().mapToLong(Row::linksMax).sum();
    }
    chunks.add(
        CompletableFuture.runAsync(() -> add(file, chunk, firstLink), Thread::startVirtualThread));
    awaitChunks(rowBytes > 2L * CHUNK_BYTES ? 0 : CHUNKS_AT_ONCE);
    rows = new ArrayList<>();
    rowBytes = 0;
  }

  /** In their order, so that the first bad row is the one that is named. */
  private void awaitChunks(int left) {
    try {
      while (chunks.size() > left) {
        chunks.remove().join();
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void add(int file, List<Row> chunk, long firstLink) {
    Sheet sheet = sheets.get(file);
    Set<String> onBranch =
        graph.entities(chunk.stream().flatMap(ParsedRow::doubtfulIds).distinct().toList()).keySet();
    Set<List<String>> storedKeys = storedKeys(chunk);
    long link = firstLink;
    for (Row row : chunk) {
      try {
        var read = new ParsedRow(sheet, row, onBranch, storedKeys);
        if (sheet.file.kind().hasEntities()) {
          Entity entity = read.entity();
          byId.add(Fact.of(entity, file, row.line));
          if (!entity.id().equals(ROOT)) {
            entityTypes.add(entity.type());
          }
        }
        addLinks(read, file, row.line, link);
        link += row.linksMax();
      } catch (BadValue e) {
        throw sheet.file.error(row.line, e.cause());
      }
    }
    progress.add(chunk.size());
  }

  /** The source, type and key of each stored link that a key with two spellings may mean. */
  private Set<List<String>> storedKeys(List<Row> chunk) {
    Set<String> keys = new HashSet<>();
    Set<String> sources = new HashSet<>();
    for (Row row : chunk) {
      List<String> spellings = ParsedRow.doubtfulKeys(row).toList();
      if (!spellings.isEmpty()) {
        keys.addAll(spellings);
        ParsedRow.possibleSources(row).forEach(sources::add);
      }
    }
    Set<List<String>> stored = ConcurrentHashMap.newKeySet();
    graph.linksFrom(
        List.copyOf(sources),
        link -> {
          if (keys.contains(link.key())) {
            stored.add(List.of(link.source(), link.type(), link.key()));
          }
        });
    return stored;
  }

  private void addLinks(ParsedRow row, int file, long line, long firstNumber) {
    Sheet sheet = sheets.get(file);
    if (row.key != null && sheet.joinsOthers() && sheet.propNaming(Role.KEY).isEmpty()) {
      byId.add(Fact.about(row.id, Tag.LINK_KEY, file, line, -1).naming(row.link("", "")));
    }
    if (row.sources.isEmpty() || row.targets.isEmpty()) {
      // An outlet links to nothing, but is an entity.
      row.sources.forEach(id -> byId.add(Fact.about(id, Tag.SOURCE, file, line, -1)));
      row.targets.forEach(id -> byId.add(Fact.about(id, Tag.TARGET, file, line, -1)));
      return;
    }
    boolean joins = row.key == null && sheet.joinsOthers();
    Tag tag = joins ? Tag.KEYED_BY_ID : row.key == null ? Tag.KEYLESS : Tag.KEYED;
    row.key = joins ? row.id : row.key;
    long number = firstNumber;
    for (String source : row.sources) {
      for (String target : row.targets) {
        Link link = row.link(source, target);
        Fact fact = Fact.of(link, tag, file, line, number);
        byEnds.add(sheet.joinsOthers() ? fact.forReach(row.id) : fact);
        Fact from = Fact.about(source, Tag.SOURCE, file, line, number);
        Fact to = Fact.about(target, Tag.TARGET, file, line, number++);
        byId.add(sheet.isOwnEnd(Role.SOURCE) ? from.naming(link) : from);
        byId.add(sheet.isOwnEnd(Role.TARGET) ? to.naming(link) : to);
        noteLinkType(sheet, link.type());
        fingerprint.add(HashCommon.murmurHash3((long) fact.name().hashCode()));
      }
    }
  }

  /** Refuses or remarks on options that came to nothing. */
  private void checkTypes() {
    if (!options.type.isEmpty() && !entityTypes.isEmpty() && !entityTypes.contains(options.type)) {
      progress.note(
          "every row has a type of its own, so none gets --type; --rename type=NAME makes that column a prop");
    }
    boolean unused =
        options.linkType != null && !linkTypes.isEmpty() && !linkTypes.contains(options.linkType);
    for (Sheet sheet : sheets) {
      if (unused && options.linkTypeColumn == null && sheet.linkColumns.containsKey(Role.TYPE)) {
        throw sheet.file.error(
            sheet.firstLine,
            ("the column 'type' gives every link another type than --link-type %s; pass"
                    + " --link-type-column type to follow the column, or --rename type=NAME to make it a prop")
                .formatted(quote(options.defaultLinkType())));
      }
    }
  }
}
