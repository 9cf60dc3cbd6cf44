package dev.pulsecache.springtest;

import org.springframework.web.bind.annotation.GetMapping;

/** A proxy in another package cannot override its handler. */
public class VatController {
  int vatPercent = 20;

  @GetMapping("/vat")
  int getVat() {
    return vatPercent;
  }
}
