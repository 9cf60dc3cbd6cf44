package dev.pulsecache.postgres.analysis;

import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a change of roles could change a query's rows or make it fail. PostgreSQL fires no event
 * trigger for such a change, so it can skip the barrier.
 *
 * <p>A privilege is safe only if nothing but {@code REVOKE} or {@code DROP OWNED}, which do fire
 * one, can remove it. That holds for a grant to {@code PUBLIC}. A grant to the role itself ends if
 * {@code REASSIGN OWNED} gives the object to that role and takes it away again, so it is safe only
 * if the owner is a built-in role, whose objects that command refuses. For the same reason, only a
 * built-in role is sure to remain the owner of a view, whose privileges apply to the view's tables.
 *
 * <p>Row security can hide a row after a change of roles unless the role sees it by a policy for
 * {@code PUBLIC} or for the role itself, and no restrictive policy names only other roles.
 *
 * @param canHideRows whether row security can hide rows after such a change
 */
public record RoleDependence(String description, boolean canHideRows) {
  /**
   * Returns at most one row. Built-in roles have an oid below 16384; the first superuser has 10.
   */
  static final String SQL =
      """
      WITH reader AS (SELECT oid AS id FROM pg_catalog.pg_roles WHERE rolname = current_user),
        reads AS (SELECT * FROM unnest(?::oid[], ?::oid[]) AS checks(id, view_owner)
          JOIN pg_catalog.pg_class ON oid = id),
        operators AS (SELECT * FROM pg_catalog.pg_operator WHERE oid = ANY (?::oid[])),
        functions AS (SELECT * FROM pg_catalog.pg_proc
          WHERE oid = ANY (?::oid[] || ARRAY(SELECT oprcode::oid FROM operators))),
        used_schemas(id) AS (
          SELECT relnamespace FROM reads WHERE view_owner = 0
          UNION SELECT oprnamespace FROM operators UNION SELECT pronamespace FROM functions
          UNION SELECT typnamespace FROM pg_catalog.pg_type WHERE oid = ANY (?::oid[])
          UNION SELECT collnamespace FROM pg_catalog.pg_collation
          UNION SELECT cfgnamespace FROM pg_catalog.pg_ts_config),
        path AS (SELECT entry[1] AS text, entry[1] ~* '^"?[$]user"?$' AS is_user
          FROM regexp_matches(current_setting('search_path'), '(?:"[^"]*")+|[^,[:space:]]+', 'g') AS entry),
        privileges(type, object, owner, acl, role) AS (
          SELECT 'SELECT', oid::regclass::text, relowner, coalesce(relacl, acldefault('r', relowner)),
              CASE WHEN view_owner = 0 THEN reader.id WHEN view_owner < 16384 THEN view_owner END
            FROM reads, reader
          UNION ALL SELECT 'EXECUTE', oid::regprocedure::text, proowner, coalesce(proacl, acldefault('f', proowner)), id
            FROM functions, reader
          -- A schema of the search_path that becomes usable can hide an object.
          UNION ALL SELECT 'USAGE', 'schema ' || oid::regnamespace::text, nspowner, coalesce(nspacl, acldefault('n', nspowner)), id
            FROM pg_catalog.pg_namespace, reader
            WHERE oid IN (TABLE used_schemas) AND has_schema_privilege(oid, 'USAGE') OR EXISTS (
              SELECT FROM path WHERE CASE WHEN is_user THEN nspname = current_user
                ELSE text = '"' || replace(nspname, '"', '""') || '"' OR lower(text COLLATE "C") = nspname END))
      SELECT format('table %s has row security', reads.oid::regclass), CASE
          WHEN view_owner <> 0 OR reader.id = 10 THEN view_owner NOT IN (0, 10)
          ELSE (SELECT rolsuper OR rolbypassrls FROM pg_catalog.pg_roles WHERE oid = reader.id)
            OR NOT relforcerowsecurity AND pg_has_role(reader.id, relowner, 'USAGE')
            OR EXISTS (SELECT FROM pg_catalog.pg_policy, unnest(polroles) AS target
              WHERE polrelid = reads.oid AND polcmd IN ('r', '*') AND CASE WHEN NOT polroles && ARRAY[0, reader.id]::oid[]
                THEN NOT polpermissive OR pg_has_role(reader.id, target, 'USAGE') END) END
        FROM reads, reader WHERE relrowsecurity
      UNION ALL
      SELECT format('roles and owners decide the %s privilege on %s', type, object), false FROM privileges
      WHERE NOT EXISTS (SELECT FROM aclexplode(acl)
        WHERE privilege_type = type AND (grantee = 0 OR grantee = role AND owner < 16384))
      UNION ALL
      SELECT format('the name of the role decides whether $user in search_path selects schema %s', oid::regnamespace), false
      FROM pg_catalog.pg_namespace
      WHERE EXISTS (SELECT FROM path WHERE is_user) AND nspname !~ '^(pg_.*|public)$'
        AND (nspname = current_user AND oid IN (TABLE used_schemas) OR oid IN (
            SELECT namesake.relnamespace FROM reads JOIN pg_catalog.pg_class namesake USING (relname)
            WHERE namesake.oid <> reads.oid AND view_owner = 0)
          -- An overload with better argument types hides even a built-in function or operator.
          OR nspname !~ '^(information_schema|pulse)$' AND oid IN (
            SELECT pronamespace FROM pg_catalog.pg_proc
            UNION SELECT oprnamespace FROM pg_catalog.pg_operator
            UNION SELECT collnamespace FROM pg_catalog.pg_collation
            UNION SELECT cfgnamespace FROM pg_catalog.pg_ts_config
            UNION SELECT typnamespace FROM pg_catalog.pg_type WHERE typname IN (
              SELECT typname FROM pg_catalog.pg_type GROUP BY typname HAVING count(*) > 1)))
      ORDER BY 2 DESC LIMIT 1
      """;

  static List<Parameter> listParameters(QueryInputs inputs) {
    return Stream.of(
            inputs.permissionChecks.stream().map(check -> check.getLong("relid")),
            inputs.permissionChecks.stream().map(check -> check.getLong("checkAsUser")),
            inputs.operatorIds.stream(),
            inputs.functionIds.stream(),
            inputs.typeIds.stream())
        .map(Catalog::formatArray)
        .toList();
  }

  /** Throws unless the declarations of {@code session} cover this dependence. */
  public void checkDeclared(Session session) throws UncacheableException {
    if (session.missingRoleDeclaration() != null) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_TABLE, description + "; " + session.missingRoleDeclaration());
    }
    if (canHideRows && !session.trustsPolicyRoles()) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_TABLE,
          description
              + ", and a change of roles could hide its rows; name the role itself or PUBLIC in its policies, or see pulse.trust_policy_role_changes in the PostgreSQL guide");
    }
  }
}
