-- Which roles may bind the database and advance its generation.

CREATE OR REPLACE FUNCTION pulse.has_relation_privilege(role_id oid, relation oid) RETURNS boolean LANGUAGE sql STABLE
RETURN has_any_column_privilege(role_id, relation, 'SELECT, INSERT, UPDATE') OR has_table_privilege(role_id, relation, 'DELETE, TRUNCATE');

-- The tracked tables, their partitions, and their views. Any role can create a view that it cannot read.
CREATE OR REPLACE FUNCTION pulse.list_tracked_relations() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  WITH RECURSIVE dependents(id) AS (
    SELECT relation::oid FROM pulse.tracked_tables
    UNION SELECT dependent FROM dependents, LATERAL (
      SELECT inhrelid FROM pg_inherits WHERE inhparent = id
      UNION ALL SELECT ev_class FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid JOIN pg_class ON pg_class.oid = ev_class
        WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)
          AND pulse.has_relation_privilege(relowner, id)) AS edges(dependent))
  SELECT id FROM dependents
$$;

CREATE OR REPLACE FUNCTION pulse.has_tracked_privilege(role_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT has_sequence_privilege(role_id, 'pulse.generation', 'UPDATE')
    OR has_database_privilege(role_id, current_database(), 'CREATE')
    OR EXISTS (SELECT FROM pulse.list_tracked_relations() AS id WHERE pulse.has_relation_privilege(role_id, id))
    -- A first migration commits before other sessions see its table.
    OR NOT EXISTS (SELECT FROM pulse.tracked_tables) AND EXISTS (
      SELECT FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_') AND has_schema_privilege(role_id, oid, 'CREATE'))
$$;

-- Whether the role was granted a function that runs with such a privilege. PUBLIC has every function by default.
CREATE OR REPLACE FUNCTION pulse.has_definer_privilege(role_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_proc, aclexplode(proacl)
    WHERE prosecdef AND CASE WHEN grantee = role_id THEN pulse.has_tracked_privilege(proowner) END)
$$;

-- Of the secret that the cluster keeps in its store, or NULL if this transaction has not set one.
CREATE OR REPLACE FUNCTION pulse.hash_service_key() RETURNS bigint LANGUAGE sql STABLE
RETURN ('x' || encode(sha256(textsend(nullif(current_setting('pulse.service_key', true), ''))), 'hex'))::bit(64)::bigint;

-- A wrong cluster or generation stops every tracked commit, so only a service may set them. It shows
-- the service key. Until a service has done so, any role that a service could use is accepted.
CREATE OR REPLACE FUNCTION pulse.check_service_role() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  key_hash bigint := (SELECT last_value FROM pulse.service_key_hash);
BEGIN
  IF key_hash = 0 THEN
    PERFORM pulse.check_tracked_privilege();
  ELSIF key_hash IS DISTINCT FROM pulse.hash_service_key() AND NOT EXISTS (SELECT FROM pg_roles
      WHERE pg_has_role(session_user, oid, 'MEMBER') AND has_sequence_privilege(oid, 'pulse.generation', 'UPDATE')) THEN
    RAISE EXCEPTION 'role % has not shown the service key of the cluster to which the database is attached', session_user
      USING ERRCODE = 'insufficient_privilege',
        HINT = 'If that cluster has lost its key, run "pulse postgres detach" and "pulse postgres attach".';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pulse.check_tracked_privilege() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pulse.has_tracked_privilege(quote_ident(session_user)::regrole) THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_roles WHERE CASE WHEN pg_has_role(session_user, oid, 'MEMBER')
      THEN pulse.has_tracked_privilege(oid) OR pulse.has_definer_privilege(oid) END) THEN
    RETURN;
  -- This session has changed tracked rows in another way, such as by a trigger or a cascade.
  ELSIF EXISTS (SELECT FROM pulse.tracked_tables, pulse.list_relations(relation) AS id
      WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0) THEN
    RETURN;
  END IF;
  RAISE EXCEPTION 'role % has no privilege on a table that Pulse Cache tracks', session_user
    USING ERRCODE = 'insufficient_privilege',
      HINT = format('If a service uses it, run: GRANT UPDATE ON SEQUENCE pulse.generation TO %I', session_user);
END $$;
