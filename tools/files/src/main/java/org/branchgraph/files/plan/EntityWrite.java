package org.branchgraph.files.plan;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.client.Entity;
import org.branchgraph.files.Graph;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.rows.RowRules;
import org.branchgraph.files.rows.Sheet;
import org.jspecify.annotations.Nullable;

/** What a row does to its entity, in a whole import and in one in parts alike. */
public final class EntityWrite {
  private final @Nullable Entity stored;
  private final Entity row;
  private final ImportOptions options;
  private final Map<String, Object> props;

  /** Every branch has a root, so its first type is no sign that an export means something else. */
  private final boolean copiesRoot;

  /** The sheets are those that the row comes from. */
  public EntityWrite(
      @Nullable Entity stored, Entity row, Collection<Sheet> sheets, ImportOptions options) {
    this.stored = stored;
    this.row = row;
    this.options = options;
    this.copiesRoot =
        stored != null
            && stored.id().equals(Graph.ROOT)
            && stored.type().equals(Graph.ROOT_TYPE)
            && sheets.stream().anyMatch(sheet -> sheet.isExport);
    this.props =
        stored == null
            ? row.props()
            : Edits.updated(
                stored.props(),
                row.props(),
                name -> sheets.stream().anyMatch(sheet -> sheet.entities.isOpen(name)),
                name -> sheets.stream().anyMatch(sheet -> clears(sheet, name, options)));
  }

  public Optional<String> refusal() {
    Optional<String> retyping =
        stored == null || copiesRoot
            ? Optional.empty()
            : RowRules.retyping(row, stored.type(), "on the branch", options);
    return retyping
        .or(() -> RowRules.tooLarge(stored == null ? Map.of() : stored.props(), props))
        .or(() -> RowRules.falseChunk(row, stored == null))
        .or(this::lackOfChunks);
  }

  private Optional<String> lackOfChunks() {
    boolean needsLinks =
        SlotPlanner.holdsChunks(row)
            && (row.content().isEmpty() || row.content().equals(Chunks.STAND_IN));
    return stored == null && needsLinks && options.links.isEmpty()
        ? Optional.of(SlotPlanner.needsLinks(row.id()))
        : Optional.empty();
  }

  public Optional<Edit> edit() {
    return edit(false);
  }

  /**
   * An entity that is not kept is written in any case, which saves it from a sweep.
   *
   * @param hasInherited whether the branch has not yet set all of the row's props itself
   */
  Optional<Edit> edit(boolean hasInherited) {
    if (stored == null) {
      return Optional.of(Edit.newBuilder().setCreate(Edits.encode(row)).build());
    }
    boolean retypes = (copiesRoot || !row.type().isEmpty()) && !row.type().equals(stored.type());
    return hasInherited
            || retypes
            || !props.equals(stored.props())
            || !stored.kept()
            || !row.content().isEmpty()
        ? Optional.of(Edits.put(stored, row, props, copiesRoot))
        : Optional.empty();
  }

  /** Left alone, the prop of an end would go on naming a link that is gone. */
  private static boolean clears(Sheet sheet, String prop, ImportOptions options) {
    return (options.existing.replaces() && sheet.entities.covers(prop) && !Chunks.isHidden(prop))
        || prop.equals(sheet.propNaming(Role.SOURCE))
        || prop.equals(sheet.propNaming(Role.TARGET));
  }
}
