package org.branchgraph.files.plan;

import static org.branchgraph.files.values.BadValue.quote;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.api.Edit;
import org.branchgraph.api.SetProps;
import org.branchgraph.client.Link;
import org.branchgraph.files.Graph;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.Progress;
import org.branchgraph.files.rows.JoinedEnds;
import org.branchgraph.files.rows.RowRules;
import org.branchgraph.files.rows.Sheet;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Earliest;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.Names;

/**
 * The edits that make a branch say what the files say. They follow from the rows and the branch
 * alone, so a plan that is made after an interrupted one was partly written holds just the rest.
 */
public final class Plan {
  final Staging staging;
  final Outline outline;
  public final Premises premises;
  final MovedKeys movedKeys;
  final JunctionLinks junctionLinks;
  final LinksInDoubt linksInDoubt;
  final JoinedEnds joinedEnds;
  public final ListedRows listedRows;

  /** An entity of these types goes unless it has a row. */
  Set<String> replacedTypes = Set.of();

  /** Those to create, and those only to keep. */
  final Sorter newEntities;

  final Sorter newLinks;
  final Sorter linkChanges;

  /** All that changes of a river's reach, so that its props always name its links. */
  final Sorter reachChanges;

  /** Those that belong to no reach of the files. */
  final Sorter linkRemovals;

  final Sorter entityChanges;

  /** What the files and the branch say of files and stores, for the {@link SlotPlanner}. */
  final Sorter slots;

  /** Each is right whatever others write meanwhile, once all chunks are there. */
  final Sorter fileChanges;

  /** The metadata that commits leave out of {@link #newEntities}. */
  final Sorter newStores;

  /** The entities of the outline, with their numbers. */
  final Sorter ids;

  final LongAdder existingEntities = new LongAdder();
  public final LongAdder entities = new LongAdder();
  public final LongAdder links = new LongAdder();
  public final LongAdder skipped = new LongAdder();
  public final LongAdder removed = new LongAdder();
  public final LongAdder deleted = new LongAdder();

  /** Whether the branch has none of the files' entities, or nothing but root. */
  private final boolean isFirstImport;

  final Earliest refusals = new Earliest();
  final Earliest missing = new Earliest();

  /** New links that may be meant to correct others of their source. */
  public final Earliest rivals = new Earliest();

  /** The imported links of the files' sources that stay although the files do not list them. */
  final Earliest unlisted = new Earliest();

  /** The links that the files give up, and that stay because another table lists them. */
  final Earliest shared = new Earliest();

  /** Whether the facts of each entity include an edit that names the props which are its own. */
  final boolean tellsOwnProps;

  /** Whether any of the files' links is on the branch, which is a sign of a correction. */
  volatile boolean overlaps;

  /** Whether any of them is there just as the files have it, which is a sign of a whole table. */
  volatile boolean restates;

  /** Corrected links whose siblings would go, although no row takes their place. */
  final Earliest partial = new Earliest();

  /**
   * Compares the files with the branch.
   *
   * @param resumed whether the branch may have the files' links because this very import wrote them
   */
  public Plan(Staging staging, Graph graph, Scratch scratch, Progress progress, boolean resumed)
      throws IOException {
    this.staging = staging;
    this.linkChanges = new Sorter(scratch);
    this.linkRemovals = new Sorter(scratch);
    this.newEntities = new Sorter(scratch);
    this.reachChanges = new Sorter(scratch);
    this.entityChanges = new Sorter(scratch);
    this.newLinks = new Sorter(scratch);
    this.slots = new Sorter(scratch);
    this.fileChanges = new Sorter(scratch);
    this.newStores = new Sorter(scratch);
    this.premises = new Premises(staging, scratch);
    this.joinedEnds = new JoinedEnds(scratch);
    this.listedRows = new ListedRows(staging.options, scratch);
    this.movedKeys = new MovedKeys(scratch);
    this.junctionLinks = new JunctionLinks(staging, graph, premises, scratch);
    this.linksInDoubt = new LinksInDoubt(staging, scratch);
    linksInDoubt.readNamed();
    this.ids = new Sorter(scratch);
    this.outline = new Outline(scratch, staging.byId.size(), staging.linkNumbers);
    tellsOwnProps = noteOwnProps(graph);
    if (staging.options.existing == Existing.REPLACE_ALL) {
      graph.scan(
          null,
          entity -> {
            staging.byId.add(Fact.about(entity.id(), Tag.ON_BRANCH, 0, 0, -1));
            return true;
          });
      replacedTypes = ReplacedTypes.of(staging, graph);
    }
    progress.begin("entities compared with the branch", 0);
    staging.byId.forEachRange(facts -> new EntityPlanner(this, graph, progress).run(facts));
    isFirstImport =
        existingEntities.sum() == 0 || (existingEntities.sum() == 1 && hasOnlyRoot(graph));
    joinedEnds.check(ids, graph, refusals);
    refusals.ifAny(this::refuse);
    if (staging.options.missing == ImportOptions.Missing.REFUSE) {
      missing.ifAny(
          (at, lack) ->
              refuse(
                  at,
                  "%s %s (%s missing in all); pass --null if it means no link, or --missing skip, or --missing create"
                      .formatted(quote(at.name()), lack, Progress.number(missing.count()))));
    }
    junctionLinks.findFar();
    staging.byEnds.forEachRange(facts -> new LinkPlanner(this).run(facts));
    slots.forEachRange(facts -> SlotPlanner.run(this, facts));
    movedKeys.forEach((row, old) -> refusals.offer(row, LinkPlanner.mayCorrect(old)));
    refusals.ifAny(this::refuse);
    if (overlaps && !resumed) {
      rivals.ifAny(this::refuse);
    }
    if (!restates) {
      partial.ifAny(this::refuse);
    }
    linksInDoubt.noteUnmatched(progress);
    linksInDoubt.refuseIfAny(progress);
    unlisted.ifAny(
        (_, link) ->
            progress.note(
                "links that the files do not list stay, such as %s (%s in all); --replace removes those of this table"
                    .formatted(link, Progress.number(unlisted.count()))));
    shared.ifAny(
        (_, link) ->
            progress.note(
                "links that another table or row still lists stay, such as %s (%s in all)"
                    .formatted(link, Progress.number(shared.count()))));
  }

  /**
   * A fork's result counts as its own even if it equals the inherited value. An import with links
   * corrects a network instead, of which the fork would then hold a whole copy.
   */
  private boolean noteOwnProps(Graph graph) {
    List<String> props =
        staging.sheets.stream()
            .flatMap(sheet -> sheet.entities.props().stream())
            .filter(Names::isValid)
            .distinct()
            .toList();
    return staging.sheets.stream().noneMatch(sheet -> sheet.file.kind().hasLinks())
        && graph.ownProps(
            props,
            (id, own) -> {
              SetProps.Builder names = SetProps.newBuilder();
              own.forEach(name -> names.addPropsBuilder().setName(name));
              staging.byId.add(Fact.ofReach(id, Edit.newBuilder().setSet(names).build()));
            });
  }

  private static boolean hasOnlyRoot(Graph graph) {
    var onlyRoot = new AtomicBoolean(true);
    graph.scan(
        null,
        entity -> {
          onlyRoot.set(entity.id().equals(Graph.ROOT));
          return onlyRoot.get();
        });
    return onlyRoot.get();
  }

  /**
   * In the order in which they are to be written. No link goes before its successor is there, and
   * no entity before its links.
   */
  public List<Sorter> steps() {
    return List.of(newEntities, newLinks, linkChanges, reachChanges, linkRemovals, entityChanges);
  }

  /** The edits of the first two steps. */
  public long creations() {
    return newEntities.size() + newLinks.size();
  }

  public long edits() {
    return steps().stream().mapToLong(Sorter::size).sum() + fileChanges.size();
  }

  /** Plans edits to a link of a row. A first import has no reach to keep consistent. */
  void addForRow(Fact row, Link link, Sorter otherwise, Edit... edits) {
    if (staging.sheet(row).isRiver() && !isFirstImport) {
      reachChanges.add(Fact.ofReach(staging.reachOf(row, link), edits));
    } else {
      otherwise.add(Fact.of(Fact.place(link), edits));
    }
  }

  void checkSize(Fact row, Map<String, Object> before, Map<String, Object> after) {
    RowRules.tooLarge(before, after).ifPresent(cause -> refusals.offer(row, cause));
  }

  /** Refuses to replace props if a null of the row's file leaves in doubt which of them go. */
  void checkNulls(Fact row, Sheet.Side side, Map<String, Object> stored) {
    if (staging.options.existing.replaces()) {
      side.doubtfullyCovered(stored.keySet())
          .ifPresent(
              prop ->
                  refusals.offer(
                      row,
                      ("a field that is always null may be a value, or an object that holds %s;"
                              + " give that prop a field too, or write the table as CSV")
                          .formatted(BadValue.quote(prop))));
    }
  }

  private void refuse(Fact at, String cause) {
    throw staging.error(at, cause);
  }
}
