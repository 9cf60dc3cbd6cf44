package dev.pulsecache.postgres.analysis;

import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.protocol.UnsavedReason;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the system catalog says about the objects of one query, for the session's role. */
final class Catalog {
  /**
   * @param name as the user would write it
   * @param sql schema-qualified and quoted
   * @param compositeKeys the columns of each composite key that the row trigger records, by their
   *     seeds
   */
  record Relation(
      String name,
      String sql,
      long tableKey,
      List<List<Long>> compositeKeys,
      Map<Long, Column> columnsByNumber) {}

  /**
   * @param keyTypeId the input type of its hash function, or 0 if it has no row keys
   * @param rank 0 if it is unique, 1 if it is a foreign key, otherwise 2
   * @param isReadable whether a plain query in this session would see its value in every row
   * @param isDeterministic false if its collation can equate different bytes
   * @param hasKnownHash whether the server hashes as {@link KeyHash} does
   */
  record Column(
      String sql,
      long seed,
      long keyTypeId,
      long collationId,
      String collateSql,
      int rank,
      boolean isReadable,
      boolean isDeterministic,
      boolean hasKnownHash) {}

  /** An operator for which equal values have equal hashes. */
  record Equality(String sql, long familyId, long leftTypeId, long rightTypeId) {}

  /**
   * @param canBeRelativeTime whether its input function might accept {@code 'now'}
   * @param hasPortableText whether every session and driver reads a text as the same value
   * @param hasPortableCasts whether no setting affects a cast between it and another such type
   */
  record Type(
      String sql, boolean canBeRelativeTime, boolean hasPortableText, boolean hasPortableCasts) {}

  /** The estimates of recursive queries are far too high. */
  private static final String DISABLE_JIT_SQL = "SELECT pg_catalog.set_config('jit', 'off', true);";

  /** Stable built-in functions that read only their arguments and session settings. */
  private static final String SETTING_DEPENDENT_FUNCTIONS =
      "^(to_(char|date|timestamp|number|jsonb?|tsvector|tsquery)|(plain|phrase|websearch_)to_tsquery"
          + "|ts_(match_t[tq]|headline)|concat(_ws)?|format|quote_(literal|nullable)|textanycat|anytextcat"
          + "|array_to_(string|json)|row_to_json|jsonb?_(build_\\w+|(object_)?agg\\w*)"
          + "|date_trunc|date_part|extract|date|time|timestamp|timestamptz|make_timestamptz"
          + "|(date|timestamp|timestamptz)_(eq|ne|lt|le|gt|ge)_(date|timestamp|timestamptz)"
          + "|timestamptz_(pl|mi)_interval|interval_pl_timestamptz|generate_series|in_range"
          + "|convert_(from|to)|money|numeric)$";

  /** Extensions whose immutable C functions read only their arguments. */
  private static final String PURE_EXTENSIONS =
      "{btree_gin,btree_gist,citext,cube,earthdistance,fuzzystrmatch,hstore,intarray,isn,ltree,"
          + "pg_trgm,pgcrypto,seg,uuid-ossp,vector}";

  /** Any other function can read tables, whatever it declares. */
  private static final String UNTRACKED_FUNCTION_SQL =
      """
      SELECT function.oid::regprocedure::text
      FROM pg_catalog.pg_proc function JOIN pg_catalog.pg_language language ON language.oid = prolang
      WHERE function.oid = ANY (?::oid[] || ARRAY(
          SELECT oprcode::oid FROM pg_catalog.pg_operator WHERE oid = ANY (?::oid[])))
        AND NOT CASE WHEN function.oid < 16384 AND pronamespace = 'pg_catalog'::regnamespace
          THEN provolatile = 'i' OR (provolatile = 's' AND proname ~ ?)
          ELSE provolatile = 'i' AND prokind = 'f' AND proname !~ '^(gen_|uuid_generate_v[14]|pgp_.*encrypt|populate_record$)'
            AND lanname IN ('c', 'internal') AND EXISTS (
              SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_extension extension ON extension.oid = refobjid
              WHERE classid = function.tableoid AND objid = function.oid AND deptype = 'e'
                AND extname = ANY (?::name[])) END
      """;

  /**
   * The index methods of extensions, such as HNSW, return approximate neighbors. Those depend on
   * rows that the query does not select, and on indexes and settings, which pass no barrier.
   */
  private static final String APPROXIMATE_OPERATOR_SQL =
      """
      SELECT amopopr::regoperator::text FROM pg_catalog.pg_amop
      WHERE amopopr = ANY (?::oid[]) AND amoppurpose = 'o' AND amopmethod >= 16384
      """;

  /**
   * Includes the types of which others consist. The conversion to JSON calls a type's cast without
   * a node in the tree. DDL on a table changes its row type, and passes no barrier if it is
   * untracked.
   */
  private static final String TYPES_SQL =
      """
      WITH RECURSIVE used(id) AS (
        SELECT unnest(?::oid[])
        UNION SELECT unnest(ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = typrelid AND attnum > 0)
            || ARRAY(SELECT rngsubtype FROM pg_catalog.pg_range WHERE id IN (rngtypid, rngmultitypid)))
          FROM used JOIN pg_catalog.pg_type ON oid = id)
      SELECT type.oid, format_type(type.oid, -1), element.typcategory NOT IN ('B', 'E', 'I', 'N', 'S', 'T', 'U', 'V', 'X'),
        element.typcategory <> 'D' AND element.typcategory <> 'T'
          AND element.typname NOT IN ('float4', 'float8', 'money') AND element.typoutput <> 'byteaout'::regproc,
        element.typnamespace = 'pg_catalog'::regnamespace AND element.typname ~ '^(reg(?!config)|aclitem|refcursor)',
        (SELECT relkind NOT IN ('c', 'v') AND pulse.find_tracked_ancestor(oid) IS NULL
         FROM pg_catalog.pg_class WHERE oid = type.typrelid),
        (SELECT min(castfunc::regprocedure::text) FROM pg_catalog.pg_cast
         WHERE castsource = type.oid AND casttarget IN ('json'::regtype, 'jsonb'::regtype) AND castfunc >= 16384
           AND EXISTS (SELECT FROM used WHERE id IN ('json'::regtype, 'jsonb'::regtype))),
        element.typoutput::text ~ '^(bool|int[248]|oid|numeric_|uuid_|enum_|name|text|varchar|bpchar|(.+[.])?citext)out$'
      FROM used JOIN pg_catalog.pg_type type ON type.oid = id JOIN pg_catalog.pg_type element
        ON element.oid = CASE WHEN type.typcategory = 'A' AND type.typelem <> 0 THEN type.typelem ELSE type.oid END
      """;

  /** Only for the listed types is the hash function known to agree with the equality. */
  private static final String EQUALITIES_SQL =
      """
      SELECT amopopr, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname), amopfamily, oprleft, oprright
      FROM pg_catalog.pg_amop JOIN pg_catalog.pg_operator operator ON operator.oid = amopopr
        JOIN pg_catalog.pg_am method ON method.oid = amopmethod
      WHERE amopopr = ANY (?::oid[]) AND amname = 'hash' AND oprname = '='
        AND (SELECT count(*) FROM unnest(ARRAY[oprleft, oprright]) AS input_type
               JOIN pg_catalog.pg_opclass ON opcintype = input_type JOIN pg_catalog.pg_type type ON type.oid = input_type
             WHERE opcfamily = amopfamily AND opcdefault AND (typname = 'citext' OR type.oid < 16384 AND typname ~
               '^(bool|int[248]|oid|numeric|float[48]|text|(bp)?char|name|bytea|uuid|anyenum|date|time(stamp)?(tz)?|interval|inet|macaddr8?)$')) = 2
      """;

  private static final String RELATIONS_SQL =
      """
      SELECT oid, pulse.find_table_problem(oid), oid::regclass::text,
        format('%s.%I', relnamespace::regnamespace, relname), table_key,
        substring(signature FROM ';([-0-9,;]+)$')
      FROM pg_catalog.pg_class LEFT JOIN pulse.tracked_tables ON relation = pulse.find_tracked_ancestor(oid)
      WHERE oid = ANY (?::oid[])
      """;

  private static final String COLUMNS_SQL =
      """
      SELECT attrelid, attnum, quote_ident(attname), pulse.get_column_seed(table_key, attname),
        CASE WHEN attname = ANY (column_names) THEN pulse.find_key_type(atttypid) END, attcollation,
        coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation::text, ''),
        CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = attrelid
                            AND indisunique AND indnkeyatts = 1 AND indkey[0] = attnum) THEN 0
             WHEN EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conrelid = attrelid
                            AND contype = 'f' AND attnum = ANY (conkey)) THEN 1
             ELSE 2 END,
        NOT relrowsecurity AND has_schema_privilege(relnamespace, 'USAGE')
          AND has_column_privilege(attrelid, attnum, 'SELECT'),
        NOT EXISTS (SELECT FROM pg_catalog.pg_collation WHERE oid = attcollation AND NOT collisdeterministic),
        CASE WHEN getdatabaseencoding() = 'UTF8' THEN
          hash_array_extended(ARRAY[quote_ident(attname) COLLATE "C"], pulse.get_column_seed(table_key, attname)) END
      FROM pg_catalog.pg_class
        JOIN pulse.tracked_tables ON relation = pulse.find_tracked_ancestor(oid)
        JOIN pg_catalog.pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped
      WHERE oid = ANY (?::oid[])
      """;

  private final Map<Long, Relation> relations = new HashMap<>();
  private final Map<Long, Equality> equalities = new HashMap<>();
  private final Map<Long, Type> types = new HashMap<>();
  private @Nullable RoleDependence roleDependence;

  /** Throws {@link UncacheableException} if one of {@code inputs} is not tracked. */
  Catalog(InternalQueries queries, QueryInputs inputs, Session session)
      throws SQLException, UncacheableException {
    Parameter operatorIds = formatArray(inputs.operatorIds.stream());
    Parameter relationIds =
        formatArray(inputs.occurrences.stream().map(occurrence -> occurrence.getLong("relid")));
    queries.execute(
        Stream.of(
                UNTRACKED_FUNCTION_SQL,
                APPROXIMATE_OPERATOR_SQL,
                TYPES_SQL,
                EQUALITIES_SQL,
                RELATIONS_SQL,
                COLUMNS_SQL,
                RoleDependence.SQL)
            .map(sql -> queries.addSessionCheck(sql, session))
            .collect(Collectors.joining(";", DISABLE_JIT_SQL, "")),
        Stream.concat(
                Stream.of(
                    formatArray(inputs.functionIds.stream()),
                    operatorIds,
                    new Parameter.Literal(SETTING_DEPENDENT_FUNCTIONS),
                    new Parameter.Literal(PURE_EXTENSIONS),
                    operatorIds,
                    formatArray(inputs.typeIds.stream()),
                    operatorIds,
                    relationIds,
                    relationIds),
                RoleDependence.listParameters(inputs).stream())
            .toList(),
        List.of(
            _ -> {},
            Catalog::rejectFunction,
            Catalog::rejectOperator,
            this::addType,
            this::addEquality,
            this::addRelation,
            this::addColumn,
            row -> roleDependence = new RoleDependence(row.getString(1), row.getBoolean(2))));
  }

  static Parameter formatArray(Stream<Long> ids) {
    return new Parameter.Literal(
        ids.map(String::valueOf).collect(Collectors.joining(",", "{", "}")));
  }

  private static void rejectFunction(ResultSet row) throws SQLException, UncacheableException {
    throw new UncacheableException(
        UnsavedReason.UNTRACKED_FUNCTION,
        "function " + row.getString(1) + " may read more than its arguments");
  }

  private static void rejectOperator(ResultSet row) throws SQLException, UncacheableException {
    throw new UncacheableException(
        UnsavedReason.UNTRACKED_FUNCTION,
        "operator " + row.getString(1) + " may use an approximate index");
  }

  private void addType(ResultSet row) throws SQLException, UncacheableException {
    if (row.getBoolean(5)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "a value of type " + row.getString(2) + " refers to an untracked object");
    }
    if (row.getBoolean(6)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_TABLE,
          "a value has the row type of the untracked table " + row.getString(2));
    }
    if (row.getString(7) != null) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_FUNCTION,
          "a conversion to JSON may call function " + row.getString(7));
    }
    types.put(
        row.getLong(1),
        new Type(row.getString(2), row.getBoolean(3), row.getBoolean(4), row.getBoolean(8)));
  }

  private void addEquality(ResultSet row) throws SQLException {
    equalities.put(
        row.getLong(1),
        new Equality(row.getString(2), row.getLong(3), row.getLong(4), row.getLong(5)));
  }

  private void addRelation(ResultSet row) throws SQLException, UncacheableException {
    if (row.getString(2) != null) {
      throw new UncacheableException(UnsavedReason.UNTRACKED_TABLE, row.getString(2));
    }
    List<List<Long>> compositeKeys =
        Stream.ofNullable(row.getString(6))
            .flatMap(keys -> Stream.of(keys.split(";", -1)))
            .map(seeds -> Stream.of(seeds.split(",", -1)).map(Long::valueOf).toList())
            .toList();
    relations.put(
        row.getLong(1),
        new Relation(
            row.getString(3), row.getString(4), row.getLong(5), compositeKeys, new HashMap<>()));
  }

  private void addColumn(ResultSet row) throws SQLException {
    var column =
        new Column(
            row.getString(3),
            row.getLong(4),
            row.getLong(5),
            row.getLong(6),
            row.getString(7),
            row.getInt(8),
            row.getBoolean(9),
            row.getBoolean(10),
            row.getLong(11) == KeyHash.hashText(row.getString(3), row.getLong(4)));
    getEntry(relations, row.getLong(1)).columnsByNumber().put(row.getLong(2), column);
  }

  /** Returns how a change of roles could change the query's rows or make it fail, or null. */
  @Nullable RoleDependence findRoleDependence() {
    return roleDependence;
  }

  Relation getRelation(TreeNode occurrence) {
    return getEntry(relations, occurrence.getLong("relid"));
  }

  Type getType(long typeId) {
    return getEntry(types, typeId);
  }

  @Nullable Equality findEquality(long operatorId) {
    return equalities.get(operatorId);
  }

  private static <T> T getEntry(Map<Long, T> entries, long oid) {
    T entry = entries.get(oid);
    if (entry == null) {
      throw new IllegalArgumentException("object " + oid + " was dropped during the analysis");
    }
    return entry;
  }
}
