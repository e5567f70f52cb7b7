package org.branchgraph.core.transaction.plan;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.Prop;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * Turns into records the edits that depend on nothing stored: a create, a set of some props or of
 * the content, a link, an unlink, a keep and a release.
 */
final class BlindEdits {
  private final NamedEntities subjects;
  private final Consumer<Version> writes;

  BlindEdits(NamedEntities subjects, Consumer<Version> writes) {
    this.subjects = subjects;
    this.writes = writes;
  }

  static boolean isBlind(Edit edit) {
    return switch (edit.getKindCase()) {
      case SET -> edit.getSet().getPropsCount() > 0;
      case CREATE, SET_CONTENT, LINK, UNLINK, KEEP, RELEASE -> true;
      case DELETE, ADD, PUT, REQUIRE, SET_FRAME, CHUNKS, KIND_NOT_SET -> false;
    };
  }

  void apply(Edit edit) {
    switch (edit.getKindCase()) {
      case CREATE -> create(edit.getCreate());
      case SET -> set(edit.getSet());
      case SET_CONTENT -> setContent(edit.getSetContent());
      case LINK -> link(edit.getLink(), Records.linkValue(edit.getLink()));
      case UNLINK -> link(edit.getUnlink(), null);
      case KEEP -> keep(edit.getKeep(), true);
      case RELEASE -> keep(edit.getRelease(), false);
      default -> throw new IllegalArgumentException("not a blind edit");
    }
  }

  void create(Entity entity) {
    String id = entity.getId();
    subjects.require(id, false);
    Subject subject = subjects.of(id);
    subject.exists = true;
    subject.createdWithProps = entity.getPropsCount() > 0;
    writeProps(id, Records.header(id, entity.getType(), entity.getPropsList()));
    if (!entity.getContent().isEmpty()) {
      writes.accept(Records.content(id, entity.getContent()));
    }
    if (entity.getKept()) {
      keep(id, true);
    }
  }

  /** For a record that counts toward the limits on its entity's props. */
  void writeProps(String id, Version record) {
    subjects.of(id).addPropBytes(record.getSerializedSize());
    writes.accept(record);
  }

  private void set(SetProps set) {
    String id = set.getId();
    subjects.require(id, true);
    for (int i = 0; i < set.getPropsCount(); i++) {
      Prop prop = set.getProps(i);
      writeProps(id, Records.of(Keys.prop(id, prop.getName()), prop.getValue()));
    }
  }

  private void setContent(SetContent set) {
    subjects.require(set.getId(), true);
    writes.accept(Records.content(set.getId(), set.getContent()));
  }

  private void keep(String id, boolean kept) {
    subjects.require(id, true);
    writes.accept(Records.kept(id, kept));
  }

  private void link(Link link, @Nullable ByteString value) {
    subjects.require(link.getSource(), true);
    subjects.require(link.getTarget(), true);
    write(Keys.out(link), value);
    write(Keys.in(link), value);
  }

  private void write(ByteString key, @Nullable ByteString value) {
    writes.accept(value == null ? Records.tombstone(key) : Records.of(key, value));
  }
}
