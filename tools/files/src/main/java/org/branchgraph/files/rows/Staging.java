package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.Graph.ROOT;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.Graph;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.Progress;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.JsonLinesFile;
import org.branchgraph.files.read.Kind;
import org.branchgraph.files.read.Row;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.values.BadValue;

/** All the rows of an import, read, checked and sorted on disk, with nothing written yet. */
public final class Staging {
  private static final int CHUNK_ROWS = 1024;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_AT_ONCE = 8;

  public final ImportOptions options;
  public final List<Sheet> sheets = new ArrayList<>();

  /** The entities' rows, and each end of each link. */
  public final Sorter byId;

  public final Sorter byEnds;
  public final Set<String> entityTypes = ConcurrentHashMap.newKeySet();
  public final Set<String> linkTypes = ConcurrentHashMap.newKeySet();

  /** Equal for the same links. */
  public final LongAdder fingerprint = new LongAdder();

  /** The links have numbers below this, in the order of their rows. */
  public long linkNumbers;

  /** Those that the files of links belong to. */
  public final List<LinkTable> tables = new ArrayList<>();

  private final StoredKeys storedKeys;
  private final Graph graph;
  private final Progress progress;

  private final Deque<CompletableFuture<Void>> chunks = new ArrayDeque<>();
  private List<Row> rows = new ArrayList<>();
  private long rowBytes;

  /**
   * Reads the files.
   *
   * @param before the branch without what the import has written, which decides the types
   */
  public Staging(
      ImportOptions options, Graph graph, Graph before, Scratch scratch, Progress progress)
      throws IOException {
    this.options = options;
    this.graph = graph;
    this.progress = progress;
    this.byId = new Sorter(scratch);
    this.byEnds = new Sorter(scratch);
    this.storedKeys = new StoredKeys(graph, scratch);
    Set<String> unseenColumns = options.optionalColumns();
    for (InputFile file : InputFile.all(options, unseenColumns)) {
      sheets.add(Sheet.of(file, progress));
    }
    if (!unseenColumns.isEmpty()) {
      throw error(RowRules.unseenColumn(unseenColumns.iterator().next()));
    }
    Sheet.pool(sheets);
    findTables();
    Typing.settle(sheets, before, progress);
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

  public Sheet sheet(Fact fact) {
    return sheets.get(fact.file());
  }

  public BadFileException error(Fact at, String cause) {
    InputFile file = sheet(at).file;
    return at.line() == 0 ? new BadFileException(file.path(), cause) : file.error(at.line(), cause);
  }

  public BadFileException error(String cause) {
    return new BadFileException(sheets.getLast().file.path(), cause);
  }

  public LinkTable table(Fact fact) {
    return requireNonNull(sheet(fact).linkTable);
  }

  /** Whether a program wrote the link last, or a release before 0.4.0, and not for root's sake. */
  public static boolean lacksOrigin(Link link) {
    return link.origins().isEmpty() && !LinkKeys.attaches(link);
  }

  /** Whether the link lacks an origin, and has a type and a key that the table could give it. */
  public boolean mayHaveMade(Link link, LinkTable table) {
    return lacksOrigin(link)
        && table.speaksOf(link.type())
        && (table.hasKeyColumn || LinkKeys.mayBeMade(link.key()));
  }

  /** A default name changes with the columns, so another table may be this one as it was. */
  public boolean mayBeUnderAnotherName(Link link, LinkTable table) {
    return table.mayHaveListed(link)
        && !options.keepsOtherLinks()
        && table.types.contains(link.type())
        && tables.stream().allMatch(each -> each.originsIn(link, "").isEmpty());
  }

  /** Says what becomes of a stored link, unless a row takes it. */
  public void pass(Link link, Tag fate) {
    byEnds.add(Fact.of(link, fate, sheets.size() - 1, 0, -1));
  }

  /** The same, for a line of the user's list of links to remove. */
  public void passNamed(Link link, long line) {
    byEnds.add(Fact.of(link, Tag.NAMED, sheets.size() - 1, line, -1));
  }

  /** The same, for the sake of one table. */
  public void pass(Link link, Tag fate, LinkTable table) {
    byEnds.add(Fact.of(link, fate, table.file, 0, -1));
  }

  /** The same, for the sake of a river's row. */
  public void passForReach(Link link, Tag fate, Fact row) {
    byEnds.add(Fact.of(link, fate, row.file(), row.line(), -1).forReach(row.name()));
  }

  /** Whether the key is one that some release gives to a row without one. */
  public boolean hasMadeKey(Link link) {
    return LinkKeys.isCounted(link.key()) || hasHashedKey(link);
  }

  public boolean hasHashedKey(Link link) {
    return !LinkKeys.isCounted(link.key())
        && LinkKeys.isHashed(
            link, prop -> sheets.stream().anyMatch(sheet -> sheet.mayHaveGivenLinks(prop)));
  }

  /** The reach that a river's link belongs to. */
  public String reachOf(Fact fact, Link link) {
    return fact.reach().isEmpty() ? sheet(fact).reachOf(link) : fact.reach();
  }

  /** Even a table with no links speaks of them. An empty part leaves that to the other parts. */
  private void findTables() {
    List<Sheet> all = sheets.stream().filter(sheet -> sheet.file.kind().hasLinks()).toList();
    List<Sheet> headed = all.stream().filter(sheet -> !sheet.linkColumns.isEmpty()).toList();
    if (headed.isEmpty()
        && all.stream().anyMatch(sheet -> !(sheet.table instanceof JsonLinesFile))
        && replacesUnnamedSources()) {
      throw new BadFileException(
          all.getFirst().file.path(),
          "it is empty, so the import would remove the links of its table; give it a header if that is meant");
    }
    Map<Object, LinkTable> byIdentity = new LinkedHashMap<>();
    for (Sheet sheet : headed.isEmpty() ? all : headed) {
      var table = new LinkTable(sheet, sheets.indexOf(sheet));
      sheet.linkTable = byIdentity.computeIfAbsent(table.identity(), _ -> table);
      if (!sheet.namesLinkTypes()) {
        noteLinkType(sheet, options.defaultLinkType());
      }
    }
    tables.addAll(byIdentity.values());
  }

  /** Whether links go from sources that no file of links names. */
  private boolean replacesUnnamedSources() {
    List<Kind> kinds = sheets.stream().map(sheet -> sheet.file.kind()).toList();
    return options.existing == Existing.REPLACE_ALL
        || (options.existing.replaces() && kinds.containsAll(List.of(Kind.ENTITIES, Kind.LINKS)));
  }

  private void noteLinkType(Sheet sheet, String type) {
    linkTypes.add(type);
    requireNonNull(sheet.linkTable).types.add(type);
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
    List<String> sources =
        chunk.stream()
            .filter(row -> ParsedRow.doubtfulKeys(row).findAny().isPresent())
            .flatMap(ParsedRow::possibleSources)
            .toList();
    if (!sources.isEmpty()) {
      storedKeys.read(sources);
    }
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

  private void addLinks(ParsedRow row, int file, long line, long firstNumber) {
    Sheet sheet = sheets.get(file);
    row.loneEnds(file).forEach(byId::add);
    long number = firstNumber;
    for (Link link : row.links()) {
      Fact fact = Fact.of(link, row.keying(), file, line, number);
      byEnds.add(sheet.joinsOthers() ? fact.forReach(row.id) : fact);
      Fact from = Fact.about(link.source(), Tag.SOURCE, file, line, number);
      Fact to = Fact.about(link.target(), Tag.TARGET, file, line, number++);
      byId.add(sheet.isOwnEnd(Role.SOURCE) ? from.naming(link) : from);
      byId.add(sheet.isOwnEnd(Role.TARGET) ? to.naming(link) : to);
      noteLinkType(sheet, link.type());
      fingerprint.add(HashCommon.murmurHash3((long) fact.name().hashCode()));
    }
  }

  /** Refuses or remarks on options that came to nothing. */
  private void checkTypes() {
    if (!options.type.isEmpty() && !entityTypes.isEmpty() && !entityTypes.contains(options.type)) {
      progress.note(
          "every row has a type of its own, so none gets --type; --rename type=NAME makes that column a prop");
    }
    sheets.forEach(sheet -> sheet.refuseOverruledLinkType(linkTypes));
  }
}
