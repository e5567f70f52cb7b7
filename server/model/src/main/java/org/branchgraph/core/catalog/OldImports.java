package org.branchgraph.core.catalog;

/**
 * Which layers may hold imports of release 0.1.0, which kept none of their entities. Each branch's
 * row says from which stamp it has kept them, and that travels with every copy of the branch.
 */
public final class OldImports {
  /** As the stamp from which a branch has kept them. */
  public static final long NOT_YET = Long.MAX_VALUE;

  /** The values of {@link CatalogScalar#IMPORTS_KEPT}, by their ordinals. */
  public enum Survey {
    /** All data is of release 0.1.0. */
    ALL_OLD,
    /** Some data is of a release that kept imports without recording where, or from when. */
    UNRECORDED,
    /** The branches' rows tell all. */
    DONE
  }

  private OldImports() {}

  public static Survey survey(CatalogView catalog) {
    return Survey.values()[(int) CatalogScalar.IMPORTS_KEPT.in(catalog)];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals are the stored format.
  public static void setSurvey(Catalog.Update update, Survey survey) {
    CatalogScalar.IMPORTS_KEPT.set(update, survey.ordinal());
  }

  /** For data that has come from an older release's backup. */
  public static void surveyAgain(Catalog.Update update) {
    if (survey(update) == Survey.DONE) {
      setSurvey(update, Survey.UNRECORDED);
    }
  }

  /** 0 if the branch's own layer has nothing of that release. */
  public static long keptFrom(CatalogView catalog, Branch branch) {
    return survey(catalog) == Survey.ALL_OLD ? NOT_YET : branch.getImportsKeptFrom();
  }
}
