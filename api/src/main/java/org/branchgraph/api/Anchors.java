package org.branchgraph.api;

/** Names the entity whose shard a {@link Resolve} asks about a commit. */
public final class Anchors {
  private Anchors() {}

  /** The entity that an edit changes or tests. */
  public static String of(Edit edit) {
    return switch (edit.getKindCase()) {
      case CREATE -> edit.getCreate().getId();
      case PUT -> edit.getPut().getId();
      case SET -> edit.getSet().getId();
      case ADD -> edit.getAdd().getId();
      case SET_CONTENT -> edit.getSetContent().getId();
      case LINK -> edit.getLink().getSource();
      case UNLINK -> edit.getUnlink().getSource();
      case DELETE -> edit.getDelete();
      case KEEP -> edit.getKeep();
      case RELEASE -> edit.getRelease();
      case REQUIRE -> edit.getRequire().getId();
      case SET_FRAME -> edit.getSetFrame().getIdsList().stream().findFirst().orElse("");
      case CHUNKS -> edit.getChunks().getId();
      case KIND_NOT_SET -> "";
    };
  }
}
