-- Which roles may bind the database and advance its generation.

-- The tracked tables, their partitions, and the views that read them.
CREATE OR REPLACE FUNCTION pulse.list_tracked_relations() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
  WITH RECURSIVE dependents(id) AS (
    SELECT relation::oid FROM pulse.tracked_tables
    UNION SELECT dependent FROM dependents, LATERAL (
      SELECT inhrelid FROM pg_inherits WHERE inhparent = id
      UNION ALL SELECT ev_class FROM pg_depend JOIN pg_rewrite ON pg_rewrite.oid = objid
        WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, id)) AS edges(dependent))
  SELECT id FROM dependents
$$;

CREATE OR REPLACE FUNCTION pulse.has_tracked_privilege(role_id oid) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT has_sequence_privilege(role_id, 'pulse.generation', 'UPDATE')
    OR has_database_privilege(role_id, current_database(), 'CREATE')
    OR EXISTS (SELECT FROM pulse.list_tracked_relations() AS id
      WHERE has_any_column_privilege(role_id, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(role_id, id, 'DELETE, TRUNCATE'))
$$;

-- A wrong cluster or generation stops every tracked commit, so only the role of a service may set them.
CREATE OR REPLACE FUNCTION pulse.check_service_role() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF pulse.has_tracked_privilege(quote_ident(session_user)::regrole) THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_roles WHERE CASE WHEN pg_has_role(session_user, oid, 'MEMBER')
      THEN pulse.has_tracked_privilege(oid) END) THEN
    RETURN;
  -- This transaction has dropped or untracked the last table.
  ELSIF NOT EXISTS (SELECT FROM pulse.tracked_tables) AND EXISTS (SELECT FROM pg_locks
      WHERE (pid, relation, mode) = (pg_backend_pid(), 'pulse.tracked_tables'::regclass, 'RowExclusiveLock')) THEN
    RETURN;
  END IF;
  RAISE EXCEPTION 'role % has no privilege on a table that Pulse Cache tracks', session_user
    USING ERRCODE = 'insufficient_privilege',
      HINT = format('If a service uses it, run: GRANT UPDATE ON SEQUENCE pulse.generation TO %I', session_user);
END $$;
