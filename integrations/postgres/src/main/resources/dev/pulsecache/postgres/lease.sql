-- The generation and the lease, which exclude copies of the cluster's store. They are sequences,
-- because a sequence shows its latest value to every snapshot, and leaves no dead rows.

-- NUMBER * 2^31 + TOKEN. The cluster advances it, so a copy of the cluster's store falls behind.
CREATE SEQUENCE IF NOT EXISTS pulse.generation START 2147483649;

-- The incarnation of the store that advanced the generation last, or -1 if it named none.
CREATE SEQUENCE IF NOT EXISTS pulse.lease_holder MINVALUE -1;

-- The time of that advance, in milliseconds since 1970.
CREATE SEQUENCE IF NOT EXISTS pulse.lease_start;

-- The hash of the service key that came with that advance, or 0 if there was none.
CREATE SEQUENCE IF NOT EXISTS pulse.service_key_hash MINVALUE -9223372036854775808 START 0;

-- Its lock orders the advances. Any role could hold an advisory lock, and ANALYZE would lock a table.
DO $$
BEGIN
  IF to_regclass('pulse.generation_lock') IS NULL THEN
    CREATE VIEW pulse.generation_lock AS SELECT;
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pulse.get_generation() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT last_value FROM pulse.generation);
END $$;

CREATE OR REPLACE FUNCTION pulse.get_clock_ms() RETURNS bigint LANGUAGE sql
RETURN (extract(epoch FROM clock_timestamp()) * 1000)::bigint;

-- Instances drop their results when lease_remaining_ms has passed. An advance writes the sequences
-- in the opposite order, so a new holder's time is never attributed to the previous holder.
CREATE OR REPLACE FUNCTION pulse.get_lease(OUT lease_holder bigint, OUT lease_remaining_ms bigint)
LANGUAGE plpgsql AS $$
DECLARE
  duration_ms CONSTANT bigint := 5000;
BEGIN
  LOCK pulse.installation IN ACCESS SHARE MODE; -- DROP SCHEMA usually locks it first.
  lease_remaining_ms := duration_ms
    + least((SELECT last_value FROM pulse.lease_start) - pulse.get_clock_ms(), 0);
  lease_holder := (SELECT last_value FROM pulse.lease_holder);
END $$;

-- Advances the generation and renews the lease. Another incarnation than the holder gets only
-- delay_ms, the time until the lease and the leases of the instances' callers have ended.
CREATE OR REPLACE FUNCTION pulse.renew_lease(incarnation bigint, expected bigint, new_generation bigint,
  OUT generation bigint, OUT delay_ms bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  slack_ms CONSTANT bigint := 500; -- For the interval of the instances' check, and for clock drift.
BEGIN
  PERFORM pulse.check_service_role();
  LOCK pulse.generation_lock IN SHARE UPDATE EXCLUSIVE MODE;
  PERFORM pulse.record_earlier_transactions();
  -- A clock that was set back must not extend the lease without a bound.
  PERFORM setval('pulse.lease_start', pulse.get_clock_ms()) FROM pulse.lease_start
    WHERE last_value > pulse.get_clock_ms();
  SELECT CASE WHEN lease_holder IN (incarnation, -1) OR incarnation = -1 THEN 0
      ELSE greatest(lease_remaining_ms + lease_ms + slack_ms, 0) END
    INTO STRICT delay_ms FROM pulse.get_lease(), pulse.installation;
  IF delay_ms = 0 AND pulse.get_generation() = expected AND new_generation > expected THEN
    PERFORM setval('pulse.service_key_hash', coalesce(pulse.hash_service_key(), 0));
    PERFORM setval('pulse.lease_holder', incarnation);
    PERFORM setval('pulse.lease_start', pulse.get_clock_ms());
    PERFORM setval('pulse.generation', new_generation);
  END IF;
  generation := pulse.get_generation();
END $$;

-- For "pulse postgres attach", and for services that were released with schema version 4 or 5.
CREATE OR REPLACE FUNCTION pulse.advance_generation(expected bigint, new_generation bigint) RETURNS bigint
LANGUAGE sql RETURN (pulse.renew_lease(-1, expected, new_generation)).generation;
