package org.branchgraph.sim.client;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.branchgraph.api.Condition;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;

/** The edits of the public protocol, as method calls. */
public interface Edits {
  void edit(Edit edit);

  default void create(String id, String type, Map<String, ?> props) {
    create(id, type, props, ByteString.EMPTY);
  }

  default void create(String id, String type, Map<String, ?> props, ByteString content) {
    edit(Edit.newBuilder().setCreate(entity(id, type, props, content)).build());
  }

  default void put(String id, String type, Map<String, ?> props, ByteString content) {
    edit(Edit.newBuilder().setPut(entity(id, type, props, content)).build());
  }

  default void set(String id, Map<String, ?> props) {
    edit(Edit.newBuilder().setSet(props(id, props)).build());
  }

  default void add(String id, Map<String, ?> amounts) {
    edit(Edit.newBuilder().setAdd(props(id, amounts)).build());
  }

  default void requireAtLeast(String id, String prop, Number bound) {
    require(id, prop, Condition.newBuilder().setAtLeast(Props.toValue(bound)));
  }

  default void requireAtMost(String id, String prop, Number bound) {
    require(id, prop, Condition.newBuilder().setAtMost(Props.toValue(bound)));
  }

  default void requireEqual(String id, String prop, Object value) {
    require(id, prop, Condition.newBuilder().setEqualTo(Props.toValue(value)));
  }

  private void require(String id, String prop, Condition.Builder terms) {
    edit(Edit.newBuilder().setRequire(terms.setId(id).setProp(prop)).build());
  }

  default void setContent(String id, ByteString content) {
    SetContent.Builder set = SetContent.newBuilder().setId(id).setContent(content);
    edit(Edit.newBuilder().setSetContent(set).build());
  }

  /** With the key {@code k} and no props. */
  default void link(String source, String type, String target) {
    link(source, type, target, "k", Map.of());
  }

  default void link(String source, String type, String target, String key, Map<String, ?> props) {
    Link.Builder link = named(source, type, target, key).addAllProps(Props.of(props));
    edit(Edit.newBuilder().setLink(link).build());
  }

  /** Writes a link as an import of these tables would. */
  default void importLink(
      String source,
      String type,
      String target,
      String key,
      Map<String, ?> props,
      String... tables) {
    Link.Builder link = named(source, type, target, key).addAllProps(Props.of(props));
    for (String table : tables) {
      link.addOriginsBuilder().setTable(table);
    }
    edit(Edit.newBuilder().setLink(link).build());
  }

  default void unlink(String source, String type, String target) {
    unlink(source, type, target, "k");
  }

  default void unlink(String source, String type, String target, String key) {
    edit(Edit.newBuilder().setUnlink(named(source, type, target, key)).build());
  }

  default void delete(String id) {
    edit(Edit.newBuilder().setDelete(id).build());
  }

  default void keep(String id) {
    edit(Edit.newBuilder().setKeep(id).build());
  }

  default void release(String id) {
    edit(Edit.newBuilder().setRelease(id).build());
  }

  private static Entity.Builder entity(
      String id, String type, Map<String, ?> props, ByteString content) {
    return Entity.newBuilder()
        .setId(id)
        .setType(type)
        .addAllProps(Props.of(props))
        .setContent(content);
  }

  private static SetProps.Builder props(String id, Map<String, ?> props) {
    return SetProps.newBuilder().setId(id).addAllProps(Props.of(props));
  }

  private static Link.Builder named(String source, String type, String target, String key) {
    return Link.newBuilder().setSource(source).setType(type).setTarget(target).setKey(key);
  }
}
